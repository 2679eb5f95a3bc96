"""`ramvol run --output`: a volume gets its name only when its job has succeeded."""

import contextlib
import json
import signal
import subprocess
import time

import psutil
import pytest

from harness.front_ends import mount_volume
from harness.processes import kill_processes, pause_processes
from harness.programs import EXIT_CODES, assert_error, run_command
from harness.waiting import wait_until


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(3)


class Job:
    """Writes `text` into two files of the output, and exits when its stdin closes."""

    def __init__(self, cluster, text, mount_options="size=8MiB", *options):
        self.directory = cluster.make_path("output")
        self.result_path = cluster.make_path("result.json")
        script = f"cd $0; echo {text} > a; echo started; read line; echo {text} > b"
        self.process, self.log_path = cluster.spawn(
            "run", "--result-file", self.result_path, *options,
            "--output", f"artifact:{self.directory}:{mount_options}",
            "--", "sh", "-c", script, self.directory, stdin=subprocess.PIPE,
        )

    def wait_for_start(self):
        wait_until(lambda: "started" in self.log_path.read_text(), "the command started")
        return self

    def finish(self):
        """Return the exit code, and `published` of the result file."""
        self.process.stdin.close()
        exit_code = self.process.wait(40)
        return exit_code, json.loads(self.result_path.read_text())["outputs"][0]["published"]


def start_job(cluster, text, *options):
    return Job(cluster, text, *options).wait_for_start()


def start_replacement(cluster, text):
    return start_job(cluster, text, "size=8MiB,replace")


def read_artifact(cluster):
    directory = cluster.make_path("input")
    result = cluster.run(
        "run", "--volume", f"artifact:{directory}:ro", "--", "sh", "-c", "cat $0/*", directory
    )
    return result.stdout.decode().split()


def list_names(cluster):
    return [volume["name"] for volume in cluster.run_json("volume", "list")]


def test_output_is_private_until_its_job_succeeds(cluster):
    job = start_job(cluster, "first", "size=8MiB,ttl=1h")
    (volume,) = cluster.run_json("volume", "list")
    assert volume["output_name"] == "artifact"
    assert_error(cluster.run("volume", "info", "artifact", check=False), "not_found")
    directory = cluster.make_path("other")
    directory.mkdir()
    for arguments in (
        ("mount", volume["name"], directory),
        ("mount", volume["name"], directory, "--read-only"),
        ("read", volume["name"]),
        ("volume", "seal", volume["name"]),
    ):
        result = cluster.run(*arguments, check=False)
        assert result.returncode != 0
        assert arguments[0] == "read" or b"private directory of a job" in result.stderr

    assert job.finish() == (0, True)

    (volume,) = cluster.run_json("volume", "list")
    assert (volume["name"], volume["sealed"], volume["output_name"]) == ("artifact", True, None)
    assert (volume["size_bytes"], volume["ttl_seconds"]) == (8 << 20, 3600)
    assert read_artifact(cluster) == ["first", "first"]


def test_failed_job_leaves_nothing_and_an_existing_name_fails_before_the_command(cluster):
    result_path = cluster.make_path("result.json")

    def run_script(script):
        directory = cluster.make_path("output")
        result = cluster.run(
            "run", "--result-file", result_path, "--output", f"artifact:{directory}:size=8MiB",
            "--", "sh", "-c", f"cd $0; {script}", directory, check=False,
        )
        report = json.loads(result_path.read_text())
        return result.returncode, report["command_exit_code"], report["outputs"]

    unpublished = [{"name": "artifact", "published": False}]
    assert run_script("echo lost > a; exit 17") == (17, 17, unpublished)
    assert list_names(cluster) == []
    assert run_script("test -z $(ls -A)") == (0, 0, [{"name": "artifact", "published": True}])
    assert run_script("echo late > a") == (EXIT_CODES["already_exists"], None, unpublished)
    assert list_names(cluster) == ["artifact"]


def test_first_publisher_wins(cluster):
    first, second = start_job(cluster, "first"), start_job(cluster, "second")
    assert second.finish() == (0, True)
    assert first.finish() == (EXIT_CODES["already_exists"], False)
    assert read_artifact(cluster) == ["second", "second"]
    assert list_names(cluster) == ["artifact"]


def test_late_attempt_replaces_neither_its_retry_nor_the_deletion_of_that(cluster):
    assert start_job(cluster, "old").finish() == (0, True)
    attempts = [start_replacement(cluster, f"attempt{index}") for index in range(3)]
    assert read_artifact(cluster) == ["old", "old"]
    assert attempts[2].finish() == (0, True)
    assert attempts[0].finish() == (EXIT_CODES["already_exists"], False)
    assert read_artifact(cluster) == ["attempt2", "attempt2"]
    cluster.run("volume", "delete", "artifact")
    assert attempts[1].finish() == (EXIT_CODES["already_exists"], False)
    assert [name for name in list_names(cluster) if not name.startswith("replaced.")] == []


def test_attempt_that_waits_for_its_input_does_not_replace_its_retry(cluster):
    input_argument = f"input:{cluster.make_path('input')}:ro"
    first = Job(cluster, "first", "size=8MiB,replace", "--wait", "1m", "--volume", input_argument)
    wait_until(lambda: len(list_names(cluster)) == 1, "the first attempt created its output")
    assert start_replacement(cluster, "retry").finish() == (0, True)
    cluster.run("run", "--output", f"input:{cluster.make_path('input')}:size=8MiB", "--", "true")
    assert first.wait_for_start().finish() == (EXIT_CODES["already_exists"], False)
    assert read_artifact(cluster) == ["retry", "retry"]


@pytest.mark.long_fault
def test_replaced_volume_remains_for_its_reader(cluster):
    assert start_job(cluster, "old").finish() == (0, True)
    client, _ = cluster.issue_token("--tenant", "default", "--read", "artifact")
    with mount_volume(client, "artifact", "--read-only") as reader:
        assert start_replacement(cluster, "new").finish() == (0, True)
        assert read_artifact(client) == ["new", "new"]
        cluster.kill_daemons("node-0", "node-1", "node-2")
        time.sleep(14)  # Longer than the replaced volume's ttl.
        assert [(reader.path / name).read_text() for name in "ab"] == ["old\n", "old\n"]
    for name in set(list_names(cluster)) - {"artifact"}:
        cluster.run("volume", "delete", name, check=False)  # Its ttl can end first.
    assert list_names(cluster) == ["artifact"]


def test_cancelled_job_publishes_nothing_although_its_command_succeeds(cluster):
    directory = cluster.make_path("output")
    process, log_path = cluster.spawn(
        "run", "--output", f"artifact:{directory}:size=8MiB", "--", "sh", "-c",
        "trap 'exit 0' TERM; echo a > $0/a; echo started; while :; do sleep 0.05; done", directory,
    )
    wait_until(lambda: "started" in log_path.read_text(), "the command started")
    process.send_signal(signal.SIGTERM)
    assert process.wait(30) != 0
    assert "output=artifact is not published" in log_path.read_text()
    assert list_names(cluster) == []


def test_failure_of_any_other_mount_publishes_nothing(cluster):
    volume = f"{cluster.create_volume('shared')}:{cluster.make_path('shared')}"
    job = start_job(cluster, "job", "size=8MiB", "--seal", "--volume", volume)
    cluster.run("volume", "delete", "shared")
    assert job.finish() == (EXIT_CODES["not_found"], False)
    assert list_names(cluster) == []


def test_tenant_token_needs_the_right_to_write_the_name(cluster):
    cluster.run("tenant", "create", "team", "--quota", "12MiB")
    reader, _ = cluster.issue_token("--tenant", "team", "--read", "*")
    writer, _ = cluster.issue_token("--tenant", "team", "--write", "art*")
    assert Job(reader, "denied").finish() == (EXIT_CODES["permission_denied"], False)
    assert start_job(writer, "allowed").finish() == (0, True)
    assert Job(writer, "large", "size=12MiB,replace").finish() == (EXIT_CODES["no_space"], False)
    assert read_artifact(reader) == ["allowed", "allowed"]
    assert list_names(cluster) == []
    logs = "".join(path.read_text() for path in cluster.directory.glob("node-*.log"))
    assert "create_output" in logs and "publish_output" in logs


@pytest.mark.long_fault
def test_killed_or_lapsed_job_leaves_the_old_volume_and_nothing_else(cluster):
    assert start_job(cluster, "old").finish() == (0, True)
    killed, lapsed = start_replacement(cluster, "killed"), start_replacement(cluster, "lapsed")
    kill_processes([killed.process])
    run_command("umount", "-l", killed.directory, check=False)
    with pause_processes([lapsed.process]):
        wait_until(lambda: list_names(cluster) == ["artifact"], "both were deleted", 40, 0.5)
    exit_code, is_published = lapsed.finish()
    assert exit_code != 0 and is_published is False
    assert read_artifact(cluster) == ["old", "old"]


@pytest.mark.long_fault
@pytest.mark.parametrize("fault", ["outage", "kill"])
def test_fault_between_the_seal_and_the_publication_leaves_one_whole_volume(start_cluster, fault):
    cluster = start_cluster(5)
    assert start_job(cluster, "old").finish() == (0, True)
    job = start_replacement(cluster, "new")
    (output_name,) = set(list_names(cluster)) - {"artifact"}
    reader = cluster.use_token(output_name, "--read-only")
    reader_arguments = ("run", "--volume", f"{output_name}:{cluster.make_path('input')}:ro")
    # The root loses its majority, and the output keeps its own.
    running_nodes = cluster.get_replica_nodes(output_name)[:2]
    with cluster.pause_daemons(*(set(cluster.anchors) - set(running_nodes))):
        job.process.stdin.close()
        wait_until(
            lambda: reader.run(*reader_arguments, "--", "true", check=False).returncode == 0,
            "the output was sealed", 30,
        )
        if fault == "kill":
            kill_processes([job.process])
            expected_texts = {"old", "new"}
        else:
            expected_texts = {
                (EXIT_CODES["no_quorum"], False): {"old"},
                (EXIT_CODES["unknown_outcome"], None): {"old", "new"},
            }[job.finish()]
    wait_until(lambda: list_names(cluster) == ["artifact"], "one volume remained", 60, 1)
    first_text, second_text = read_artifact(cluster)
    assert first_text == second_text and first_text in expected_texts


@pytest.mark.parametrize("mount_options, expected_result", [
    ("size=8MiB", (0, True)), ("size=8MiB,replace", (EXIT_CODES["not_found"], False))])
def test_output_that_ends_before_its_attach_is_created_again_unless_it_replaces(
    cluster, mount_options, expected_result
):
    """The deletion stands for the ttl, which can end before an overloaded root has answered."""
    def count_reserved_bytes():
        return cluster.run_json("status")["reserved_bytes"]

    initial_byte_count = count_reserved_bytes()
    follower_names = [node["name"] for node in cluster.list_nodes() if not node["root_leader"]]
    with contextlib.ExitStack() as stack:
        with cluster.pause_daemons(follower_names[-1]):  # The creation waits for this replica.
            job = Job(cluster, "text", mount_options)
            wait_until(lambda: count_reserved_bytes() >= initial_byte_count + (8 << 20),
                       "the root had placed the output")
            stack.enter_context(pause_processes([psutil.Process(job.process.pid)]))
        wait_until(lambda: list_names(cluster), "the output existed")
        cluster.run("volume", "delete", *list_names(cluster))
    assert job.finish() == expected_result
    assert list_names(cluster) == ["artifact"] * expected_result[1]
