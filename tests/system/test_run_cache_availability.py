"""A cache never blocks a job, and a prefix selects only a version that the job can trust."""

import json

import pytest

from harness.programs import EXIT_CODES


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
    assert add_file("second") == (False, "main")
    assert add_file("second") == (True, None)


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
