"""Which version of a key a job restores, beside a quota and beside untrusted publishers."""

import pytest

from harness.programs import EXIT_CODES


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(3, "512MiB")


def run_script(cluster, script, keys="key", options="size=16MiB"):
    directory = cluster.make_path("cache")
    job = ("--cache", f"{keys}:{directory}:{options}", "--", "bash", "-ec", f"cd $0\n{script}")
    return cluster.run("run", *job, directory)


def list_files(cluster, keys):
    script = "find . -type f -printf '%P=' -exec cat {} \\;"
    return sorted(run_script(cluster, script, keys, "no-save").stdout.decode().split())


def test_only_a_job_evicts_the_version_beside_which_its_clone_does_not_fit(cluster):
    cluster.run("tenant", "create", "team", "--quota", "40MiB")
    team = cluster.use_tenant("team")
    run_script(team, "head -c 8M /dev/zero > theirs")
    team.run("tenant", "update", "team", "--quota", "20MiB")
    assert team.run("cache", "export", "key", check=False).returncode == EXIT_CODES["no_space"]
    assert len(team.run_json("cache", "list")) == 1
    assert b"warning: cache key=key starts empty" in run_script(team, "test ! -e theirs").stderr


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
