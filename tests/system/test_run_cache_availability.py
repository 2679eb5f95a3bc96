"""A cache never blocks a job, and a prefix selects only a version that the job can trust."""

import contextlib
import json
import shutil
import time

import pytest

from harness.files import requires_root
from harness.processes import pause_processes
from harness.programs import EXIT_CODES
from harness.waiting import wait_until

# The files of a limit, in both versions of cgroups.
LIMIT_MEMORY = """mount -t tmpfs none /sys/fs/cgroup; mkdir /sys/fs/cgroup/memory
echo 900000000 | tee /sys/fs/cgroup/memory.max > /sys/fs/cgroup/memory/memory.limit_in_bytes"""


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(3)


def run_script(cluster, keys, script, mount_options="size=8MiB", *options):
    """Return the process's result, and the first entry of `caches` in the result file."""
    directory, result_path = cluster.make_path("cache"), cluster.make_path("result.json")
    result = cluster.run(
        "run", "--result-file", result_path, *options,
        "--cache", f"{keys}:{directory}:{mount_options}",
        "--", "sh", "-ec", f"cd $0; {script}", directory, check=False,
    )
    assert not directory.exists() or list(directory.iterdir()) == []
    return result, next(iter(json.loads(result_path.read_text())["caches"]), None)


def test_job_without_a_root_quorum_runs_on_an_empty_directory(cluster):
    run_script(cluster, "main", "echo old > old")
    script = (
        "ls; head -c 3000000 /dev/urandom > new; sum=$(cksum < new); sync new; cp new copy; rm new;"
        'test "$sum" = "$(dd if=copy iflag=direct bs=1M 2> /dev/null | cksum)";'
        "head -c 9000000 /dev/zero > large || echo full"
    )
    with cluster.pause_daemons("node-0", "node-1"):
        result, cache = run_script(cluster, "main", script, "size=8MiB", "--cache-timeout", "200ms")
    assert (result.returncode, result.stdout) == (0, b"full\n"), result.stderr
    assert b"warning: key=main is an empty local directory" in result.stderr
    assert cache == {**cache, "key": "main", "restored_key": None, "published": False}
    assert run_script(cluster, "main", "ls")[0].stdout == b"old\n"


@pytest.mark.timed
def test_job_waits_2_s_for_its_cache_by_default(cluster):
    job = cluster.use_default_cache_timeout()
    run_script(cluster, "main", "echo old > old")
    assert run_script(job, "main", "ls")[0].stdout == b"old\n"
    with cluster.pause_daemons("node-0", "node-1"):
        result, cache = run_script(job, "main", "ls")
    assert (result.returncode, result.stdout, cache["restored_key"]) == (0, b"", None)
    assert b"key=main is an empty local directory" in result.stderr and b" 2s" in result.stderr


@requires_root
def test_local_cache_that_could_exceed_a_memory_limit_is_a_file_beneath_its_directory(cluster):
    cluster.run("tenant", "create", "team", "--quota", "4MiB")
    tenant = cluster.use_tenant("team")
    tenant.command_prefix = ["unshare", "--mount", "sh", "-ec", f'{LIMIT_MEMORY}; exec "$@"', "sh"]
    script = """head -c 32M /dev/urandom > old; sync old; rm old; seq 2000000 > new; sync new
        stat -L -c '%d %s' $(find /proc/${RAMVOL_JOB_IDS%%.*}/fd -lname "$0/#*")
        test "$(seq 2000000 | cksum)" = "$(dd if=new iflag=direct bs=1M status=none | cksum)" """
    result, _ = run_script(tenant, "main", script, "size=1GiB")
    assert result.returncode == 0, result.stderr
    device, size = map(int, result.stdout.split())
    assert device == cluster.directory.stat().st_dev and size > 0


@requires_root
@pytest.mark.parametrize("obstacle", ["ulimit -f 2000", "mount -t tmpfs -o size=1M none $0"])
def test_local_cache_is_in_memory_if_no_file_can_hold_it(cluster, tmp_path, obstacle):
    cluster.run("tenant", "create", "team", "--quota", "4MiB")
    tenant = cluster.use_tenant("team")
    tenant.command_prefix = [
        "unshare", "--mount", "sh", "-ec", f'{LIMIT_MEMORY}; {obstacle}; exec "$@"', tmp_path
    ]
    script = """for index in $(seq 20); do seq 100000 > $0/$index; done; sync $0/1; sleep 1.5
        test "$(seq 100000 | cksum)" = "$(dd if=$0/1 iflag=direct bs=1M status=none | cksum)" """
    tenant.run("run", "--cache", f"main:{tmp_path}/cache:size=1GiB", "--", "sh", "-ec", script,
               tmp_path / "cache")


def test_only_a_required_cache_fails_a_job_for_lack_of_space(cluster):
    cluster.run("tenant", "create", "team", "--quota", "4MiB")
    tenant = cluster.use_tenant("team")
    result, cache = run_script(tenant, "main", "echo text > file")
    assert (result.returncode, cache["published"]) == (0, False)
    result, _ = run_script(tenant, "main", "echo ran", "size=8MiB,required")
    assert (result.returncode, result.stdout) == (EXIT_CODES["no_space"], b"")


def test_job_after_one_that_has_filled_the_cache_starts_empty(cluster):
    def add_file(name, mount_options="size=8MiB"):
        result, cache = run_script(
            cluster, "main", f"head -c 5000000 /dev/urandom > {name}", mount_options
        )
        return result.returncode == 0, cache["restored_key"]

    assert add_file("first") == (True, None)
    assert add_file("second", "size=8MiB,no-save") == (False, "main")
    assert add_file("second", "size=16MiB,no-save") == (True, "main")
    assert add_file("second", "size=8MiB,no-save") == (True, None)
    # The mark does not apply to a job that publishes, which deletes its own key instead.
    assert add_file("second") == (False, "main")
    assert cluster.run_json("cache", "list") == []
    assert add_file("second") == (True, None)
    assert run_script(cluster, "main", "ls")[0].stdout == b"second\n"


def test_job_after_one_whose_stores_have_filled_the_cache_starts_empty(cluster):
    script = (
        """python3 -c 'import mmap; file = open("new", "w+b"); file.truncate(5000000);"""
        """mapping = mmap.mmap(file.fileno(), 0); mapping[:] = b"x" * 5000000; mapping.flush()'"""
    )
    run_script(cluster, "main", "head -c 5000000 /dev/urandom > old")
    assert run_script(cluster, "main", script)[0].returncode != 0
    result, cache = run_script(cluster, "main", script)
    assert (result.returncode, cache["restored_key"]) == (0, None)


@pytest.mark.parametrize("script", [
    "fallocate -l 1G new || true",
    "fallocate -l 1G new",
    "fallocate -l 6M old || true",
])
def test_refusal_that_the_version_has_not_made_fatal_keeps_it(cluster, script):
    run_script(cluster, "main", "head -c 3M /dev/urandom > old; head -c 3M /dev/zero > other")
    assert b"No space left" in run_script(cluster, "main", script)[0].stderr
    assert run_script(cluster, "main", "test -s old")[0].returncode == 0


def test_job_that_fills_its_clone_by_itself_keeps_a_small_version(cluster):
    run_script(cluster, "main", "echo text > old")
    assert run_script(cluster, "main", "head -c 9M /dev/zero > new")[0].returncode != 0
    assert run_script(cluster, "main", "cat old")[0].stdout == b"text\n"


@pytest.mark.parametrize("fallback", ["deps/main", "deps/*"])
def test_job_after_one_that_has_filled_a_fallback_starts_empty(cluster, fallback):
    def add_file(client, keys):
        result, cache = run_script(client, keys, "head -c 5000000 /dev/urandom > $$")
        return result.returncode == 0, cache["restored_key"]

    def issue_token(pattern):
        return cluster.issue_token("--tenant", "team", "--read", "deps/*", "--write", pattern)[0]

    cluster.run("tenant", "create", "team", "--quota", "100MiB")
    trusted, pull_request = issue_token("deps/*"), issue_token("deps/pr-*")
    assert add_file(trusted, "deps/main") == (True, None)
    assert add_file(pull_request, f"deps/pr-1,{fallback}") == (False, "deps/main")
    # The pull request affects only the first keys that it may write.
    for keys in ("deps/main", f"deps/release,{fallback}"):
        assert run_script(trusted, keys, "true")[1]["restored_key"] == "deps/main"
    assert add_file(pull_request, f"deps/pr-2,{fallback}") == (True, None)


def test_job_whose_version_stalls_runs_on_an_empty_directory(start_cluster):
    def fill_nodes():
        names = []
        while True:
            name = cluster.make_path("filler").name
            if cluster.run("volume", "create", name, "--size", "7MiB", check=False).returncode != 0:
                return names
            names.append(name)

    # The version is only on nodes that do not vote in the root group, and its clone only on those
    # that do. The root takes seconds to find that the version is unavailable.
    cluster, added_nodes = start_cluster(5, "64MiB"), ["node-5", "node-6", "node-7"]
    # The job's seeds are the voters: a paused seed could take its `--cache-timeout` as a gateway.
    job = cluster.use_config(shutil.copy(cluster.config_path, cluster.make_path("voters.toml")))
    voter_volumes = fill_nodes()
    for name in added_nodes:
        cluster.start_node(name)
    cluster.wait_until_settled()
    run_script(cluster, "main", "echo old > old", "size=16MiB")
    version = cluster.run_json("cache", "list")[0]["volume"]
    assert sorted(cluster.get_replica_nodes(version)) == added_nodes
    cluster.run("volume", "create", "large", "--size", "30MiB")
    cluster.run("volume", "delete", *voter_volumes)
    with cluster.pause_daemons(*added_nodes):
        result, cache = run_script(job, "main", "ls", "size=16MiB", "--cache-timeout", "1s")
    assert (result.returncode, result.stdout, cache["published"]) == (0, b"", False), result.stderr
    assert b"key=main is an empty local directory" in result.stderr
    assert b"no read of the version's metadata has completed within 1s" in result.stderr
    assert b"so it is skipped" in result.stderr


def test_prefix_selects_the_latest_version_whose_publisher_could_write_the_first_key(cluster):
    def issue_token(pattern):
        return cluster.issue_token("--tenant", "team", "--read", "deps/*", "--write", pattern)[0]

    def restore_key(client, keys):
        return run_script(client, keys, "true", "size=8MiB,no-save")[1]["restored_key"]

    cluster.run("tenant", "create", "team", "--quota", "100MiB")
    trusted, pull_request = issue_token("deps/*"), issue_token("deps/pr-*")
    assert restore_key(trusted, "deps/main-3,deps/*") is None
    for client, key in (
        (trusted, "deps/main-2"), (trusted, "deps/main-1"), (pull_request, "deps/pr-1")
    ):
        assert run_script(client, key, "touch file")[1]["published"]
    run_script(cluster, "deps/other-tenant", "touch file")

    assert restore_key(trusted, "deps/main-3,deps/*") == "deps/main-1"
    assert restore_key(trusted, "deps/main-3,deps/pr-*") is None
    assert restore_key(pull_request, "deps/pr-2,deps/*") == "deps/pr-1"
    assert restore_key(pull_request, "deps/pr-2,deps/x*,deps/main-*") == "deps/main-1"
    result, _ = run_script(pull_request, "deps/pr-2,dep*", "true")
    assert result.returncode == EXIT_CODES["permission_denied"]


def test_pause_of_a_job_does_not_count_against_its_cache_timeout(cluster):
    run_script(cluster, "main", "echo old > file")
    directory = cluster.make_path("paused")
    with contextlib.ExitStack() as job_pause:
        with cluster.pause_daemons("node-0", "node-1", "node-2"):
            job, log_path = cluster.spawn("run", "--cache-timeout", "4s", "--cache",
                                          f"main:{directory}", "--", "cat", directory / "file")
            wait_until(directory.exists, "the job was about to request its clone")
            time.sleep(0.1)
            job_pause.enter_context(pause_processes([job]))
        time.sleep(4)
    assert (job.wait(60), log_path.read_text()) == (0, "old\n")
