"""Which version of a key a job restores, beside a quota and beside untrusted publishers."""

import io
import tarfile

import pytest

from harness.programs import assert_error
from harness.volume_loss import lose_volume
from harness.waiting import wait_until


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(3, "512MiB")


def run_script(cluster, script, keys="key", options="size=16MiB", check=True):
    directory = cluster.make_path("cache")
    job = ("--cache", f"{keys}:{directory}:{options}", "--", "bash", "-ec", f"cd $0\n{script}")
    return cluster.run("run", *job, directory, check=check)


def list_files(cluster, keys):
    script = "find . -type f -printf '%P=' -exec cat {} \\;"
    return sorted(run_script(cluster, script, keys, "no-save").stdout.decode().split())


@pytest.fixture
def team(cluster):
    """A tenant with two keys of 8 MiB, in a quota that has no room for a clone of 16 MiB."""
    cluster.run("tenant", "create", "team", "--quota", "100MiB")
    team = cluster.use_tenant("team")
    for key in ("key", "other"):
        run_script(team, "head -c 8M /dev/zero > theirs", key)
    wait_until(lambda: get_reserved_bytes(team) < 17 << 20, "the versions have shrunk")
    team.run("tenant", "update", "team", "--quota", "20MiB")
    return team


def get_reserved_bytes(team):
    tenants = team.run_json("tenant", "list")
    return next(tenant["reserved_bytes"] for tenant in tenants if tenant["name"] == "team")


def list_keys(cluster):
    return [cache["key"] for cache in cluster.run_json("cache", "list")]


def test_publishing_job_evicts_the_version_beside_which_its_clone_does_not_fit(team):
    assert b"warning: cache key=key starts empty" in run_script(team, "test ! -e theirs").stderr


def test_export_needs_little_quota_and_evicts_nothing(team):
    with tarfile.open(fileobj=io.BytesIO(team.run("cache", "export", "key").stdout)) as archive:
        assert archive.extractfile("./theirs").read() == bytes(8 << 20)
    team.run("tenant", "update", "team", "--quota", "16MiB")
    assert_error(team.run("cache", "export", "key", check=False), "no_space")
    assert list_keys(team) == ["key", "other"]


def test_job_that_cannot_publish_evicts_no_key_that_it_names(cluster, team):
    reader, _ = cluster.issue_token("--tenant", "team", "--read", "*")
    for client, options in ((team, "size=16MiB,no-save"), (reader, "size=16MiB")):
        result = run_script(client, "test ! -e theirs", "key,other", options)
        assert b"empty local directory" in result.stderr
    assert list_keys(team) == ["key", "other"]


def test_failed_or_refused_import_keeps_its_key(cluster, team):
    stream = team.run("cache", "export", "key").stdout
    reader, _ = cluster.issue_token("--tenant", "team", "--read", "*")
    arguments = ("cache", "import", "key", "--size", "16MiB")
    assert_error(reader.run(*arguments, input=stream, check=False), "permission_denied")
    assert_error(team.run(*arguments, input=stream[:1000], check=False), "no_space")
    assert list_keys(team) == ["key", "other"]


@pytest.mark.parametrize("first_mount", ["--cache", "--output"])
def test_first_mount_of_a_job_evicts_the_key_of_its_second_last(team, first_mount):
    team.run("tenant", "update", "team", "--quota", "50MiB")
    first, second = team.make_path("first"), team.make_path("second")
    # The first mount does not fit beside both keys, and its job has too little left for a second.
    mounts = (first_mount, f"new:{first}:size=36MiB", "--cache", f"key:{second}:no-save")
    team.run("run", *mounts, "--", "true")
    assert list_keys(team) == ["key"]


def test_refused_publication_does_not_say_that_a_deleted_key_may_remain(cluster):
    deletion = f"{cluster.program} --config {cluster.config_path} cache delete key"
    result = run_script(cluster, f"touch file; {deletion} || true")
    assert b"key=key is not published: not_found" in result.stderr


@pytest.mark.long_fault
def test_export_of_a_lost_version_gives_lost(start_cluster):
    cluster = start_cluster(7, "128MiB")
    run_script(cluster, "touch file")
    lose_volume(cluster, cluster.run_json("cache", "list")[0]["volume"])
    assert_error(cluster.run("cache", "export", "key", check=False), "lost")


def test_full_fallback_version_fails_only_one_job(cluster):
    run_script(cluster, "head -c 3M /dev/zero > theirs", "main", "size=4MiB")
    script = "head -c 2M /dev/zero > own"
    results = [run_script(cluster, script, f"{key},main", "size=4MiB", check=False)
               for key in ("pr-1", "pr-2")]
    assert [result.returncode for result in results] == [1, 0]
    assert list_keys(cluster) == ["main", "pr-2"]


def test_refused_allocation_in_an_almost_empty_cache_keeps_its_version(cluster):
    run_script(cluster, "echo data > theirs")
    assert run_script(cluster, "fallocate -l 1G large", check=False).returncode != 0
    assert run_script(cluster, "cat theirs").stdout == b"data\n"


def test_trusted_job_passes_no_files_of_a_pull_request_on_to_a_prefix(cluster):
    cluster.run("tenant", "create", "team", "--quota", "200MiB")
    trusted, _ = cluster.issue_token("--tenant", "team")
    untrusted, _ = cluster.issue_token("--tenant", "team", "--read", "*", "--write", "deps/pr-*")
    keys = "deps/pr-5,deps/main"
    run_script(trusted, "echo main > origin", "deps/main")
    run_script(untrusted, "echo untrusted > origin", keys)
    run_script(trusted, "echo 1 > trusted", keys)
    run_script(trusted, "echo 2 > trusted", keys)
    for fallback_keys in ("deps/pr-7,deps/*", "deps/pr-8,deps/pr-7"):
        run_script(trusted, "touch trusted", fallback_keys)
    assert list_files(trusted, "deps/release,deps/*") == ["origin=main"]
    assert list_files(untrusted, "deps/pr-6,deps/*") == ["origin=untrusted", "trusted=2"]


def test_trusted_job_that_names_the_key_of_a_pull_request_keeps_its_limits(cluster):
    untrusted, _ = cluster.issue_token("--tenant", "default", "--write", "deps/pr-5")
    run_script(cluster, "echo main > origin", "deps/main")
    run_script(untrusted, "echo untrusted > origin", "deps/pr-5")
    run_script(cluster, "touch trusted", "deps/check,deps/pr-5")
    assert list_files(cluster, "deps/release,deps/*") == ["origin=main"]
