"""Which users of a machine can use the directories of a job."""

import os
import stat
import subprocess

import pytest

from harness.files import requires_root, switch_user
from harness.waiting import wait_until

pytestmark = requires_root

JOB_UID, OTHER_UID = 2001, 2002


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(3)
    cluster.directory.chmod(0o755)
    return cluster


def make_arguments(cluster, uid, option, source, script, *options, flag=""):
    directory = cluster.directory / "work"
    return (
        "run", "--size", "4MiB", "--user", f"{uid}:{uid}", *options,
        option, f"{source}:{directory}{flag}", "--", "sh", "-ec", script, directory,
    )


@pytest.mark.parametrize("kind", ["volume", "cache", "restored-cache", "clone"])
def test_other_user_cannot_read_a_new_root_directory(cluster, kind):
    option = "--cache" if "cache" in kind else "--volume"
    if kind == "restored-cache":
        cluster.run(*make_arguments(cluster, JOB_UID, option, "job", "chmod 755 $0"))
    elif kind == "clone":
        cluster.run(*make_arguments(cluster, JOB_UID, option, "parent", "chmod 755 $0", "--seal"))
        cluster.run("volume", "clone", "parent", "job")
    script = "echo data > $0/file; echo started; cat"
    arguments = make_arguments(cluster, JOB_UID, option, "job", script)
    process, log_path = cluster.spawn(*arguments, stdin=subprocess.PIPE)
    wait_until(lambda: "started" in log_path.read_text(), "the command started")
    directory = cluster.directory / "work"
    assert (directory.stat().st_uid, stat.S_IMODE(directory.stat().st_mode)) == (JOB_UID, 0o700)
    with switch_user(OTHER_UID, OTHER_UID), pytest.raises(PermissionError):
        (directory / "file").read_text()
    process.stdin.close()
    assert process.wait(30) == 0


@pytest.mark.parametrize("options", [[], ["--seal"]], ids=["live", "sealed"])
def test_reader_of_another_user_can_read_but_keeps_others_out(cluster, options):
    cluster.run(*make_arguments(cluster, JOB_UID, "--volume", "job", "echo data > $0/a", *options))
    script = "stat -c '%u %a' $0; cat $0/a"
    result = cluster.run(*make_arguments(cluster, OTHER_UID, "--volume", "job", script, flag=":ro"))
    assert result.stdout.decode() == f"{OTHER_UID} 700\ndata\n"


def test_cache_of_another_user_is_readable_and_adds_no_version(cluster):
    cluster.run(*make_arguments(cluster, JOB_UID, "--cache", "key", "echo data > $0/a"))
    (cache,) = cluster.run_json("cache", "list")
    result = cluster.run(*make_arguments(cluster, OTHER_UID, "--cache", "key", "cat $0/a"))
    assert result.stdout == b"data\n"
    assert cluster.run_json("cache", "list")[0]["volume"] == cache["volume"]


def test_later_writer_keeps_a_chosen_mode_of_a_clone(cluster):
    cluster.run(*make_arguments(cluster, JOB_UID, "--volume", "parent", "touch $0/a", "--seal"))
    cluster.run("volume", "clone", "parent", "job")
    cluster.run(*make_arguments(cluster, JOB_UID, "--volume", "job", "chmod 755 $0"))
    result = cluster.run(*make_arguments(cluster, OTHER_UID, "--volume", "job", "stat -c %u%a $0"))
    assert result.stdout.decode() == f"{JOB_UID}755\n"


@pytest.mark.parametrize("parent_uid", [JOB_UID, 0])
def test_user_owns_the_directories_that_run_creates(cluster, parent_uid):
    home = cluster.make_path("home")
    home.mkdir(mode=0o755)
    os.chown(home, parent_uid, parent_uid)
    cluster.run(
        "run", "--size", "1MiB", "--user", f"{JOB_UID}:{OTHER_UID}",
        "--cache", f"key:{home}/.cache/go:no-save", "--",
        "mkdir", home / ".cache/go/00", home / ".cache/pip", umask=0o027,
    )
    owners = [(path.stat().st_uid, path.stat().st_gid) for path in (home, *home.rglob("*"))]
    assert owners == [(parent_uid, parent_uid)] + [(JOB_UID, OTHER_UID)] * 3
