"""The recipes in packaging/ci, with real tools. `make test-pipelines` adds act and Rust."""

import contextlib
import io
import os
import re
import socket
import tarfile

import pytest

from harness.ci_agents import (
    PIPELINE_ID, RECIPE_DIRECTORY, ActAgent, BuildkiteAgent, GithubAgent, GitlabAgent,
)
from harness.programs import run_command
from harness.waiting import wait_until

needs_pipeline_tools = pytest.mark.skipif(
    "RAMVOL_HAS_PIPELINE_TOOLS" not in os.environ, reason="only `make test-pipelines` runs it"
)
OUTPUT_NAME = f"build-{PIPELINE_ID}"

C_FILES = {
    "Makefile": "app: app.o\n\t$(CC) -o $@ $<\n\t$(BUILD_HOOK)\n",
    "app.c": '#include <stdio.h>\nint main(void) { puts("The C program has run"); }\n',
}
RUST_MANIFEST = '[package]\nname = "{}"\nversion = "1.0.0"\nedition = "2021"\n'
RUST_BUILD_SCRIPT = """fn main() {
    let hook = std::env::var("BUILD_HOOK").unwrap();
    assert!(std::process::Command::new("sh").args(["-c", &hook]).status().unwrap().success());
}"""


def commit_files(repository, files, branch="main"):
    run_command("git", "init", repository)
    run_command("git", "checkout", "-B", branch, cwd=repository)
    for name, text in files.items():
        (repository / name).parent.mkdir(parents=True, exist_ok=True)
        (repository / name).write_text(text)
    run_command("git", "add", ".", cwd=repository)
    identity = ("-c", "user.name=test", "-c", "user.email=test@example.invalid")
    run_command("git", *identity, "commit", "--allow-empty", "-m", branch, cwd=repository)


def make_rust_sources(version):
    """The program and a library in its checkout each print `version`."""
    return {
        "src/main.rs": f'fn main() {{ println!("versions: {version} {{}}", local::VERSION); }}',
        "local/src/lib.rs": f'pub const VERSION: &str = "{version}";',
    }


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(3, "8GiB" if "RAMVOL_HAS_PIPELINE_TOOLS" in os.environ else "3GiB")


@pytest.fixture
def origin(tmp_path):
    """The program in Rust depends on `external`, which stands for a package of a registry."""
    external, origin = tmp_path / "external", tmp_path / "origin"
    commit_files(external, {"Cargo.toml": RUST_MANIFEST.format("external"), "src/lib.rs": ""})
    manifest = RUST_MANIFEST.format("app") + (
        '[dependencies]\nlocal = { path = "local" }\n'
        f'[build-dependencies]\nexternal = {{ git = "file://{external}", branch = "main" }}\n'
    )
    rust_files = {
        "Cargo.toml": manifest,
        "build.rs": RUST_BUILD_SCRIPT,
        "local/Cargo.toml": RUST_MANIFEST.format("local"),
    }
    commit_files(origin, C_FILES | rust_files | make_rust_sources("old"))
    commit_files(origin, make_rust_sources("new"), "feature")
    return origin


@pytest.fixture(
    params=[
        GithubAgent, GitlabAgent, BuildkiteAgent, pytest.param(ActAgent, marks=needs_pipeline_tools)
    ]
)
def agents(request, cluster, origin):
    """Two agents of one machine."""
    pair = [request.param(cluster, origin) for _ in range(2)]
    with socket.create_server(("127.0.0.1", 0)) as listener:
        # It replaces the default port of sccache, which a broken recipe would use.
        port = str(listener.getsockname()[1])
    for agent in pair:
        agent.environment |= {
            "CCACHE_STATSLOG": str(agent.directory / "ccache-results"),
            "CARGO_HOME": str(cluster.directory / "cargo"),
            "CARGO_TERM_COLOR": "never",
            "SCCACHE_SERVER_PORT": port,
        }
    yield pair
    for agent in pair:
        agent.stop()


@contextlib.contextmanager
def pause_in_build(agent, job_name, branch="main"):
    """Yield the future of a job that waits in the middle of its build until the block ends."""
    marker = agent.directory / "is-waiting"
    job = agent.start_job(job_name, branch, f"touch {marker}; while test -e {marker}; "
                                            "do sleep 0.05; done")
    try:
        wait_until(lambda: marker.exists() or job.done(), "the build has begun", timeout=120)
        assert not job.done(), agent.log_path.read_text()
        yield job
    finally:
        marker.unlink(missing_ok=True)


def list_keys(cluster):
    return sorted(cache["key"] for cache in cluster.run_json("cache", "list"))


def test_ccache_hits_and_tar_arrives_while_all_daemons_are_killed(cluster, agents):
    first, second = agents
    for agent, branch in ((first, "main"), (second, "feature")):
        with pause_in_build(agent, "build", branch) as job:
            cluster.kill_daemons(*cluster.anchors)
        assert job.result() == "success"
    assert "cache_miss" in (first.directory / "ccache-results").read_text().split()
    assert "direct_cache_hit" in (second.directory / "ccache-results").read_text().split()
    assert list_keys(cluster) == [first.format_key("ccache", name) for name in ("feature", "main")]

    assert first.run_job("test") == "success"
    assert "The C program has run" in first.log_path.read_text()
    assert first.list_mounts() + second.list_mounts() == []


def test_failed_or_cancelled_job_leaves_no_mount_and_no_volume(cluster, agents):
    agent = agents[0]
    assert agent.run_job("build", hook="false") == "failure"
    assert agent.list_mounts() == [] and cluster.run_json("volume", "list") == []
    with pause_in_build(agent, "build") as job:
        assert len(agent.list_mounts()) == 2
        agent.cancel_job()
        job.result(timeout=60)
    wait_until(lambda: not agent.list_mounts(), "the directories were unmounted")
    wait_until(lambda: not cluster.run_json("volume", "list"), "the volumes were deleted")


def test_job_fails_if_its_output_is_not_published(cluster, agents):
    with pause_in_build(agents[0], "build") as job:
        assert agents[1].run_job("build") == "success"
    assert job.result() == "failure" and "already_exists" in agents[0].log_path.read_text()
    assert agents[0].list_mounts() == []
    assert agents[0].run_job("build") == "success"  # A retry replaces the output.


def test_git_clean_works_in_a_job_and_after_a_killed_one(cluster, agents):
    agent = agents[0]
    with pause_in_build(agent, "build") as job:
        agent.kill_job()
        job.result(timeout=60)
    assert len(agent.list_mounts()) == 2
    assert agent.run_job("build", hook="git clean -ffdx -e /app -e /.github") == "success"
    assert cluster.get_volume_info(OUTPUT_NAME)["sealed"]
    # act gives each job new directories, so no later job finds the abandoned mounts.
    assert isinstance(agent, ActAgent) or agent.list_mounts() == []


@needs_pipeline_tools
def test_cargo_rebuilds_sources_that_are_older_than_its_cache(cluster, agents):
    first, second = agents
    second.check_out("feature")
    for agent, branch in ((first, "main"), (second, "feature")):
        with pause_in_build(agent, "rust", branch) as job:
            cluster.kill_daemons(*cluster.anchors)
        assert job.result() == "success"
    assert "versions: old old" in first.log_path.read_text()
    assert "Compiling external" in first.log_path.read_text()
    assert "versions: new new" in second.log_path.read_text()
    assert "Compiling external" not in second.log_path.read_text()


@needs_pipeline_tools
def test_concurrent_jobs_have_their_own_sccache_servers(cluster, agents):
    first, second = agents
    with pause_in_build(first, "rust", "feature") as first_job:
        assert second.run_job("rust", "main") == "success"
        cluster.kill_daemons(*cluster.anchors)
    assert first_job.result() == "success"
    for agent, branch in ((first, "feature"), (second, "main")):
        # One server has compiled `external` and `local`, and nothing of the other job.
        assert re.search(r"Cache misses +2\b", agent.log_path.read_text())
        archive = cluster.run("cache", "export", first.format_key("sccache", branch)).stdout
        members = tarfile.open(fileobj=io.BytesIO(archive)).getmembers()
        assert sum(member.isfile() for member in members) == 2

    assert second.run_job("rust", "main") == "success"
    # A hit needs the same paths, and act gives each job new directories.
    assert isinstance(second, ActAgent) or "Cache hits (Rust)" in second.log_path.read_text()


@needs_pipeline_tools
def test_actionlint_accepts_the_workflow_and_its_inputs(tmp_path):
    files = {
        f".github/actions/ramvol/{path.name}": path.read_text()
        for path in (RECIPE_DIRECTORY / "github-action").iterdir()
    }
    files[".github/workflows/ci.yml"] = (RECIPE_DIRECTORY / "github-workflow.yml").read_text()
    commit_files(tmp_path, files)
    run_command("actionlint", "-shellcheck=", cwd=tmp_path)
