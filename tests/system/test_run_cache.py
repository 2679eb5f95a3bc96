"""`ramvol run --cache`: what a job restores, when it publishes, and what it leaves behind."""

import json
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.guest import EMULATION_FACTOR, requires_native_speed
from harness.processes import kill_processes, pause_processes
from harness.programs import EXIT_CODES, assert_error, run_command
from harness.waiting import wait_until


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(3)


def run_script(cluster, keys, script, *options, suffix=""):
    """Run `script` in the cache's directory. Return the process's result and the cache's."""
    directory, result_path = cluster.make_path("cache"), cluster.make_path("result.json")
    result = cluster.run(
        "run", "--size", "8MiB", "--result-file", result_path, *options,
        "--cache", f"{keys}:{directory}{suffix}", "--", "sh", "-ec", f"cd $0; {script}", directory,
        check=False,
    )
    return result, next(iter(json.loads(result_path.read_text())["caches"]), None)


def read_cache(cluster, key):
    result, _ = run_script(cluster, key, "find . -type f | sort | xargs -r cat", suffix=":no-save")
    assert result.returncode == 0, result.stderr
    return result.stdout.decode().split()


def start_job(cluster, key, name, *options):
    """Start a job that adds the file `name`, and that lists the cache when its stdin closes."""
    directory = cluster.make_path("cache")
    script = f"cd $0; echo {name} > {name}; echo started; read line; echo *"
    process, log_path = cluster.spawn(
        "run", "--size", "8MiB", *options, "--cache", f"{key}:{directory}", "--",
        "sh", "-c", script, directory, stdin=subprocess.PIPE,
    )
    wait_until(lambda: "started" in log_path.read_text(), "the command started")
    return process, log_path, directory


def finish_job(process):
    process.stdin.close()
    return process.wait(30)


def list_volumes(cluster):
    return cluster.run_json("volume", "list")


def test_only_a_job_that_succeeds_and_changes_the_cache_publishes(cluster):
    def run_step(keys, script, **options):
        result, cache = run_script(cluster, keys, script, **options)
        assert cache["key"] == keys.split(",")[0]
        return result.returncode, cache["restored_key"], cache["published"]

    assert run_step("main", "echo lost > a; exit 3") == (3, None, False)
    assert cluster.run_json("cache", "list") == [] and list_volumes(cluster) == []
    assert run_step("main", "echo first > a") == (0, None, True)
    assert run_step("main", "rm a; exit 4") == (4, "main", False)
    assert run_step("main", "rm a", suffix=":no-save") == (0, "main", False)
    assert run_step("pr/1,main", "cat a") == (0, "main", False)
    assert len(list_volumes(cluster)) == 1
    assert run_step("pr/1,missing,main", "echo second >> a") == (0, "main", True)
    assert run_step("pr/1,main", "echo third > b") == (0, "pr/1", True)
    assert read_cache(cluster, "main") == ["first"]

    cluster.run("cache", "delete", "main")
    assert read_cache(cluster, "pr/1") == ["first", "second", "third"]
    cluster.run("cache", "delete", "pr/1")
    wait_until(lambda: list_volumes(cluster) == [], "every version was deleted")


def test_concurrent_jobs_are_isolated_and_the_last_publisher_wins(cluster):
    run_script(cluster, "main", "echo base > base")
    jobs = {name: start_job(cluster, "main", name) for name in ("one", "two", "three")}
    for name in ("three", "one", "two"):
        process, log_path, _ = jobs[name]
        assert finish_job(process) == 0
        assert log_path.read_text().split() == ["started", "base", name]
        assert read_cache(cluster, "main") == ["base", name]
    wait_until(lambda: len(list_volumes(cluster)) == 2, "only a version and its layer remained")


def test_killed_or_lapsed_job_publishes_nothing_and_leaves_nothing(cluster):
    run_script(cluster, "main", "echo base > base")
    killed, _, killed_directory = start_job(cluster, "main", "killed")
    lapsed, _, _ = start_job(cluster, "main", "lapsed")
    kill_processes([killed])
    run_command("fusermount3", "-u", "-z", killed_directory)
    with pause_processes([lapsed]):
        wait_until(lambda: len(list_volumes(cluster)) == 1, "both clones were deleted", 40, 0.5)
    assert finish_job(lapsed) in (EXIT_CODES["expired"], EXIT_CODES["not_found"])
    assert read_cache(cluster, "main") == ["base"]


def test_failure_of_another_volume_prevents_publishing(cluster):
    volume = f"{cluster.create_volume('output')}:{cluster.make_path('output')}"
    process, _, _ = start_job(cluster, "main", "job", "--volume", volume)
    cluster.run("volume", "delete", "output")
    wait_until(lambda: len(list_volumes(cluster)) == 1, "only the clone remained")
    assert finish_job(process) == EXIT_CODES["not_found"]
    assert cluster.run_json("cache", "list") == []


def test_unreadable_or_lost_version_is_skipped_with_a_warning(start_cluster):
    cluster = start_cluster(9)
    idle_nodes = [node["name"] for node in cluster.list_nodes() if not node["root_voter"]]
    run_script(cluster, "pr", "echo pr > file", "--near", idle_nodes[0])
    replica_nodes = cluster.get_replica_nodes(cluster.run_json("cache", "list")[0]["volume"])
    # The root still takes the version for healthy, so the mount is the first to fail.
    with cluster.pause_daemons(*replica_nodes):
        result, cache = run_script(cluster, "pr", "ls")
    assert (result.returncode, result.stdout, cache["restored_key"]) == (0, b"", None)
    assert result.stderr.startswith(b"warning:")
    cluster.wait_until_settled()

    cluster.kill_anchors(*replica_nodes[:2])
    for node_name in replica_nodes[:2]:
        cluster.start_node(node_name)
    wait_until(lambda: list_volumes(cluster)[0]["state"] == "lost", "the version was lost")
    run_script(cluster, "main", "echo main > file")
    result, cache = run_script(cluster, "pr,main", "cat file; echo new > file")
    assert (result.returncode, result.stdout, cache["restored_key"]) == (0, b"main\n", "main")
    assert result.stderr.startswith(b"warning:") and b"pr" in result.stderr
    assert read_cache(cluster, "pr") == ["new"]


def test_bad_input_is_refused_before_the_command(cluster, tmp_path):
    too_many_keys = ",".join(f"key{index}" for index in range(17))
    for options in (
        [],
        *(["--cache", text] for text in ("main", "main:", f":{tmp_path}", f"a,,b:{tmp_path}")),
        *(["--cache", f"{keys}:{tmp_path}"] for keys in ("a b", "a\nb", "k" * 300, too_many_keys)),
        ["--cache", f"main:{tmp_path}:ro"],
        *(["--cache", f"main:{tmp_path}", "--ttl", ttl] for ttl in ("0s", "1ms")),
        ["--cache", f"main:{tmp_path}/a", "--cache", f"main,other:{tmp_path}/b"],
        ["--cache", f"main:{tmp_path}/a", "--volume", f"job:{tmp_path}/a"],
    ):
        result = cluster.run("run", *options, "--", "echo", "ran", check=False)
        assert_error(result, "invalid_argument")
        assert result.stdout == b""
    result = cluster.run("run", "--cache", f"main,*:{tmp_path}", "--", "true", check=False)
    assert 'key "*" needs a prefix' in assert_error(result, "invalid_argument")
    assert list_volumes(cluster) == []
    job = cluster.use_token(cluster.create_volume("job"))
    result = job.run("run", "--cache", f"main:{tmp_path}", "--", "true", check=False)
    assert_error(result, "permission_denied")


@requires_native_speed
def test_concurrent_ccache_builds_hit_while_daemons_and_a_node_are_killed(
    start_cluster, tmp_path, is_full_size
):
    cluster = start_cluster(5, "4GiB")
    job_count, source_count = (64, 100) if is_full_size else (4, 6)
    for index in range(source_count):
        (tmp_path / f"common{index}.c").write_text(f"int value{index} = {index};\n")

    def build(job_index):
        directory = tmp_path / f"job{job_index}"
        directory.mkdir()
        (directory / "main.c").write_text(
            "".join(f"extern int value{index};\n" for index in range(source_count))
            + f'int printf(const char*, ...);\nint main() {{ printf("%d\\n", {job_index}'
            + "".join(f" + value{index}" for index in range(source_count))
            + "); }\n"
        )
        script = """
            ccache --zero-stats >/dev/null; touch started
            while test -e ../hold; do sleep 0.05; done
            for source in ../common*.c main.c; do ccache cc -c $source; done
            cc *.o; ./a.out; ccache --print-stats | awk '$1 == "cache_miss" { print $2 }'
        """
        environment = {"CCACHE_DIR": f"{directory}/cache", "CCACHE_TEMPDIR": f"{directory}/tmp"}
        result = cluster.run(
            "run", "--cache", "main:cache", "--size", "32MiB", "--", "sh", "-ec", script,
            cwd=directory, env={**os.environ, **cluster.environment, **environment},
            timeout=120 * EMULATION_FACTOR,
        )
        total, miss_count = map(int, result.stdout.split())
        assert total == job_index + sum(range(source_count))
        return miss_count

    assert build(0) == source_count + 1
    replica_nodes = cluster.get_replica_nodes(cluster.run_json("cache", "list")[0]["volume"])
    (tmp_path / "hold").touch()
    with ThreadPoolExecutor(job_count) as executor:
        miss_counts = executor.map(build, range(1, job_count + 1))
        try:
            wait_until(
                lambda: len([*tmp_path.glob("*/started")]) > job_count,
                "all jobs started",
                timeout=30 * EMULATION_FACTOR,
            )
        finally:
            (tmp_path / "hold").unlink()
        cluster.kill_anchors(replica_nodes[0])
        cluster.kill_daemons(*replica_nodes[1:])
        assert list(miss_counts) == [1] * job_count
    wait_until(lambda: len(list_volumes(cluster)) == 2, "only a version and its layer remained", 60)
