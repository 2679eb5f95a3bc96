"""The GitHub Action in packaging/ci, through its Node entry points."""

import contextlib
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.ci_agents import GithubAgent
from harness.files import PROVIDE_FUSE, requires_root
from harness.private_mounts import NOBODY
from harness.processes import pause_processes
from harness.programs import RAMVOL, run_command
from harness.waiting import wait_until

CACHE = {"path": "${{ runner.temp }}/cache", "key": "main", "size": "8MiB"}
OUTPUT = {"path": "${{ runner.temp }}/output", "output": "artifact", "size": "256MiB"}


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(3)


@pytest.fixture
def create_agent(cluster):
    with contextlib.ExitStack() as exit_stack:

        def create():
            agent = GithubAgent(cluster)
            exit_stack.callback(agent.stop)
            return agent

        yield create


@pytest.fixture
def agent(create_agent):
    return create_agent()


def mount_directory(agent, inputs):
    outputs = agent.run_main_step(inputs)
    assert agent.status == "success", agent.log_path.read_text()
    return Path(outputs["path"])


def list_published_names(cluster):
    volumes = cluster.run_json("volume", "list")
    return sorted(volume["cache_key"] or volume["name"] for volume in volumes)


def test_outputs_tell_a_hit_from_a_fallback_and_a_miss(agent):
    def run_job(key, restore_keys=""):
        agent.begin_job()
        outputs = agent.run_main_step(CACHE | {"key": key, "restore-keys": restore_keys})
        with Path(outputs["path"], "keys").open("a+") as file:
            file.write(f"{key};")
            file.seek(0)
            text = file.read()
        assert agent.run_post_steps() == "success"
        return outputs["cache-hit"], outputs["restored-key"], text

    assert run_job("deps/1") == ("false", "", "deps/1;")
    assert run_job("deps/1", "deps/1") == ("true", "deps/1", "deps/1;deps/1;")
    assert run_job("deps/2", "absent\n deps/* \n") == ("false", "deps/1", "deps/1;deps/1;deps/2;")
    for key in ("c++,é", "c--,é", "x" * 200 + "1", "x" * 200 + "2", ".venv", "é"):
        assert run_job(key)[0] == "false"
        assert run_job(key)[::2] == ("true", f"{key};{key};")
    assert run_job("other", ".ve*")[2] == ".venv;.venv;other;"


@pytest.mark.parametrize(
    ("condition", "publishing_statuses"),
    [(None, ["success"]), ("completion", ["failure", "success"]), ("never", [])],
)
def test_post_step_always_unmounts_and_publishes_only_if_allowed(
    cluster, agent, condition, publishing_statuses
):
    expected_names = []
    for status in ("cancelled", "failure", "success"):
        agent.begin_job()
        options = {"publish": condition} if condition else {}
        names = {"key": f"key-{status}", "output": f"output-{status}"}
        for inputs, name in ((CACHE, "key"), (OUTPUT, "output")):
            (mount_directory(agent, inputs | options | {name: names[name]}) / "a").touch()
        agent.status = status
        assert agent.run_post_steps() == status
        expected_names += names.values() if status in publishing_statuses else []
        assert agent.list_mounts() == []
        assert list_published_names(cluster) == sorted(expected_names)


def test_concurrent_jobs_merge_their_files(create_agent):
    agents = [create_agent() for _ in range(3)]
    for index, agent in enumerate(agents):
        (mount_directory(agent, CACHE | {"merge": True}) / str(index)).touch()
    with ThreadPoolExecutor() as executor:
        assert set(executor.map(GithubAgent.run_post_steps, agents)) == {"success"}
    agents[0].begin_job()
    assert {path.name for path in mount_directory(agents[0], CACHE).iterdir()} == {"0", "1", "2"}


@pytest.mark.parametrize(
    ("inputs", "status", "level"), [(CACHE, "success", "warning"), (OUTPUT, "failure", "error")]
)
def test_open_file_fails_an_output_but_no_cache_and_both_are_unmounted(
    cluster, agent, inputs, status, level
):
    with (mount_directory(agent, inputs) / "a").open("wb", buffering=0) as file:
        assert agent.run_post_steps() == status
        assert agent.list_mounts() == []
        with contextlib.suppress(OSError):  # The close gets ENOTCONN.
            file.close()
    assert f"::{level} title=ramvol::" in agent.log_path.read_text()
    assert list_published_names(cluster) == []


@pytest.mark.parametrize(
    ("inputs", "expected_message"),
    [
        ({"path": "a"}, "exactly one of key, output and volume"),
        (CACHE | {"output": "a"}, "exactly one of key, output and volume"),
        (CACHE | {"path": ""}, "the input path"),
        (CACHE | {"path": "~/.npm\n~/.cache/pip"}, "is not one directory"),
        (OUTPUT | {"path": "**/dist"}, "is not one directory"),
        (CACHE | {"publish": "yes"}, 'publish="yes" is not one of'),
        (CACHE | {"size": "large"}, "invalid_argument"),
        (OUTPUT | {"restore-keys": "a"}, "needs the input key"),
        (OUTPUT | {"merge": True}, "--merge requires --cache"),
        ({"path": "a", "volume": "absent"}, "not_found"),
    ],
)
def test_bad_input_fails_the_step_with_one_error(agent, inputs, expected_message):
    agent.run_main_step(inputs)
    assert agent.run_post_steps() == "failure"
    (line,) = agent.log_path.read_text().splitlines()
    assert line.startswith("::error ") and expected_message in line
    assert agent.list_mounts() == []


def test_job_never_unmounts_a_directory_that_is_in_use(cluster, create_agent):
    first, second = create_agent(), create_agent()
    inputs = CACHE | {"path": cluster.make_path("shared")}
    try:
        (mount_directory(first, inputs) / "a").touch()
        second.run_main_step(inputs)
        assert second.run_post_steps() == "failure"
        assert first.run_post_steps() == "success"
    finally:
        cluster.run("unmount", inputs["path"], check=False)
    assert list_published_names(cluster) == ["main"]

    first.begin_job()
    directory = mount_directory(first, CACHE)
    first.run_main_step(CACHE | {"key": "other"})
    assert first.status == "failure" and (directory / "a").exists()


def test_main_step_that_is_cancelled_leaves_its_mount_to_the_post_step(cluster, agent):
    daemons = [cluster.get_daemon(name) for name in cluster.anchors]
    with ThreadPoolExecutor() as executor:
        with pause_processes(daemons):
            step = executor.submit(agent.run_main_step, CACHE)
            wait_until((agent.temporary_directory / "cache").exists, "ramvol has begun to mount")
            agent.interrupt_step()
        step.result()
    wait_until(agent.list_mounts, "the directory was mounted")
    assert agent.run_post_steps() == "cancelled"
    assert agent.list_mounts() == [] and list_published_names(cluster) == []


@requires_root
def test_runner_without_root_uses_the_token_of_a_tenant(cluster, agent):
    cluster.run("tenant", "create", "red", "--quota", "1GiB")
    shutil.copy(cluster.issue_token("--tenant", "red")[0].config_path, agent.directory / "job.toml")
    shutil.copy(RAMVOL, agent.directory)
    agent.action_directory = shutil.copytree(agent.action_directory, agent.directory / "action")
    agent.environment["PATH"] = f"{agent.directory}:/usr/bin"
    agent.environment["RAMVOL_CONFIG"] = str(agent.directory / "job.toml")
    cluster.directory.chmod(0o755)
    run_command("chown", "-R", NOBODY, agent.directory)
    holder, log_path = cluster.spawn(
        *PROVIDE_FUSE, "sh", "-c", "echo ready; exec sleep 300", program=Path("/usr/bin/env")
    )
    wait_until(log_path.read_text, "the mount namespace was ready")
    agent.command_prefix = [
        "nsenter", "--mount", f"--target={holder.pid}", f"--setuid={NOBODY}", f"--setgid={NOBODY}"
    ]

    def run_script(script, *arguments):
        return run_command(*agent.command_prefix, "sh", "-ec", script, "sh", *arguments).stdout

    try:
        directories = [mount_directory(agent, inputs) for inputs in (CACHE, OUTPUT)]
        run_script('echo cache > "$1/a"; echo output > "$2/a"', *directories)
        assert agent.run_post_steps() == "success"
        reader = {"path": OUTPUT["path"], "volume": "artifact"}
        directories = [mount_directory(agent, inputs) for inputs in (CACHE, reader)]
        assert run_script('cat "$1/a" "$2/a"', *directories) == b"cache\noutput\n"
    finally:
        status = agent.run_post_steps()
    assert status == "success"
    assert str(agent.directory) not in Path(f"/proc/{holder.pid}/mountinfo").read_text()
