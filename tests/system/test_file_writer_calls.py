"""Calls on the writer that must behave as on a local disk, although FUSE hides their details."""

import contextlib
import ctypes
import errno
import os
import stat
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest

from harness.files import WRITER_MODES, assert_errno, requires_root
from harness.forked_calls import fork_call, wait_for_exit_code
from harness.known_issues import mark_known_issue
from harness.mappings import map_without_descriptor
from harness.private_mounts import NOBODY, mount_privately
from harness.processes import pause_processes
from harness.programs import run_command
from harness.system_calls import KERNEL_VERSION
from harness.waiting import wait_until

LIBC = ctypes.CDLL(None, use_errno=True)
IN_ALL_EVENTS = 0xFFF
INOTIFY_EVENT = struct.Struct("iIII")
MNT_DETACH = 2
NAME_MAX = 255
NON_MEMBER = "--reuid=61234 --regid=61234 --clear-groups"
ROOT_GROUP_MEMBER = "--reuid=61234 --regid=61234 --groups=0"
WRITE_SOURCE = "os.write(os.open('file', os.O_WRONLY), b'x')"
PRINT_MODE = "; print(oct(os.stat('file').st_mode))"
PATH_CHANGES = {
    "truncate": lambda path: os.truncate(path, 0),
    "open": lambda path: os.close(os.open(path, os.O_RDONLY | os.O_TRUNC)),
    "chmod": lambda path: os.chmod(path, 0o600),
    "utime": lambda path: os.utime(path, (1, 1)),
    "setxattr": lambda path: os.setxattr(path, "user.name", b"value"),
}


@pytest.mark.parametrize("mount_options", [("--write-back",)], ids="".join)
@pytest.mark.parametrize("call_name", PATH_CHANGES)
def test_change_by_path_waits_although_its_thread_has_the_file_open(cluster, writer, call_name):
    path = writer.path / "file"
    path.write_bytes(b"old")
    with ThreadPoolExecutor(1) as executor, executor.submit(open, path, "ab").result():
        with cluster.pause_daemons(*cluster.get_replica_nodes("files")):
            future = executor.submit(PATH_CHANGES[call_name], path)
            assert not wait([future], timeout=0.5).done
        future.result()


def test_capability_query_of_a_user_is_confirmed(cluster, writer):
    (writer.path / "file").touch()
    with open(writer.path / "file") as file, ThreadPoolExecutor(1) as executor:
        with cluster.pause_daemons(*cluster.get_replica_nodes("files")):
            future = executor.submit(os.getxattr, file.fileno(), "security.capability")
            assert not wait([future], timeout=0.5).done
        with assert_errno(errno.ENODATA):
            future.result()


@requires_root
@pytest.mark.parametrize("mount_options", WRITER_MODES, ids="".join)
def test_truncation_through_overlayfs_clears_the_set_id_bits(cluster, writer):
    truncations = {
        "truncate": lambda path: os.truncate(path, 1),
        "ftruncate": lambda path: os.ftruncate(os.open(path, os.O_WRONLY), 1),
        "O_TRUNC": lambda path: os.open(path, os.O_WRONLY | os.O_TRUNC),
    }

    def truncate_as_user():
        os.chdir(merged)
        os.setgid(61234)
        os.setuid(61234)
        for name, truncate in truncations.items():
            truncate(name)

    lower, merged = cluster.make_path("lower"), cluster.make_path("merged")
    for directory in (lower, merged, writer.path / "upper", writer.path / "work"):
        directory.mkdir()
    options = f"lowerdir={lower},upperdir={writer.path}/upper,workdir={writer.path}/work"
    run_command("mount", "-t", "overlay", "-o", options, "overlay", merged)
    try:
        for name in truncations:
            (merged / name).write_bytes(bytes(100))
            (merged / name).chmod(0o6777)
        assert wait_for_exit_code(fork_call(truncate_as_user)) == 0
        assert [stat.S_IMODE((merged / name).stat().st_mode) for name in truncations] == [0o777] * 3
    finally:
        run_command("umount", merged)


@requires_root
@pytest.mark.parametrize("uid, gid, expected_mode", [
    (61234, 61234, 0o666), (61234, 4000, 0o2666), (0, 0, 0o2666)
], ids=["other", "member", "root"])
def test_change_through_overlayfs_clears_setgid_without_group_execute(
    cluster, writer, uid, gid, expected_mode
):
    changes = {
        "write": lambda path: os.write(os.open(path, os.O_WRONLY), b"x"),
        "truncate": lambda path: os.truncate(path, 1),
        "O_TRUNC": lambda path: os.open(path, os.O_WRONLY | os.O_TRUNC),
        "copy-up": lambda path: os.open(path, os.O_WRONLY),
        "utime": os.utime,
    }

    def change_as_user():
        os.chdir(merged)
        os.setgid(gid)
        os.setuid(uid)
        for name, change_file in changes.items():
            change_file(name)

    lower, merged = cluster.make_path("lower"), cluster.make_path("merged")
    for directory in (lower, merged, writer.path / "upper", writer.path / "work"):
        directory.mkdir()
    for name in changes:
        (lower / name).write_bytes(bytes(100))
        os.chown(lower / name, 0, 4000)
        (lower / name).chmod(0o2666)
    options = f"lowerdir={lower},upperdir={writer.path}/upper,workdir={writer.path}/work"
    run_command("mount", "-t", "overlay", "-o", options, "overlay", merged)
    try:
        assert wait_for_exit_code(fork_call(change_as_user)) == 0
    finally:
        run_command("umount", merged)
    modes = [stat.S_IMODE((writer.path / "upper" / name).stat().st_mode) for name in changes]
    assert modes == [expected_mode] * 3 + [0o2666] * 2


@requires_root
@pytest.mark.parametrize("groups, source, expected_output", [
    ("--clear-groups", WRITE_SOURCE, b"0o100666\n"),
    (f"--groups={NOBODY}", WRITE_SOURCE, b"0o102666\n"),
    ("--clear-groups", "os.open('file', os.O_WRONLY)", b"0o102666\n"),
    ("--clear-groups", "os.truncate('file', 1)", b"0o100666\n"),
    (f"--groups={NOBODY}", "os.truncate('file', 1)", b"0o102666\n"),
], ids=["write", "member", "copy-up", "truncate", "member-truncate"])
def test_setgid_through_overlayfs_without_root(cluster, groups, source, expected_output):
    capabilities = "+sys_admin,+dac_override,+fowner,+fsetid,+chown"
    script = """
        cd "$0"; mkdir lower merged mount/upper mount/work
        echo data >lower/file; chmod 2666 lower/file
        python3 -c 'if True:
            import ctypes
            options = b"lowerdir=lower,upperdir=mount/upper,workdir=mount/work"
            exit(ctypes.CDLL(None).mount(b"overlay", b"merged", b"overlay", None, options))'
    """
    cluster.create_volume("files")
    with mount_privately(cluster, NOBODY) as mount:
        prefix = ("nsenter", "--mount", "--target", mount.process.pid, "setpriv")
        run_command(
            *prefix, f"--reuid={NOBODY}", f"--regid={NOBODY}", "--clear-groups", "--reset-env",
            f"--inh-caps={capabilities}", f"--ambient-caps={capabilities}",
            "sh", "-ec", script, mount.path.parent,
        )
        assert run_command(
            *prefix, "--reuid=61234", "--regid=61234", groups, "env", "-C",
            mount.path.with_name("merged"), "/usr/bin/python3", "-c",
            f"import os; {source}{PRINT_MODE}",
        ).stdout == expected_output


@requires_root
def test_write_through_overlayfs_clears_setgid_in_a_user_namespace(cluster):
    script = """cd $0; chmod 755 .
    mkdir lower upper work merged; touch upper/file; chmod 2666 upper/file
    mount -t overlay -o userxattr,lowerdir=lower,upperdir=upper,workdir=work overlay merged
    setpriv --reuid=61234 --regid=61234 --clear-groups sh -c 'echo >> merged/file'
    umount merged; stat -c mode=%a upper/file
    """
    client = cluster.use_config(cluster.config_path)
    client.command_prefix = ["unshare", "--user", "--mount", "sh", "-c", 'read _; exec "$@"', "sh"]
    directory = cluster.make_path("job")
    job, log_path = client.spawn("run", "--size", "1MiB", "--volume", f"job:{directory}", "--",
                                 "sh", "-ec", script, directory, stdin=subprocess.PIPE)
    map_paths = [Path(f"/proc/{job.pid}/{name}") for name in ("uid_map", "gid_map")]
    wait_until(lambda: not map_paths[0].read_text(), "it had a new user namespace")
    for path in map_paths:
        path.write_text("0 0 65536")
    job.communicate(b"\n", timeout=30)
    assert log_path.read_text() == "mode=666\n"


@requires_root
@pytest.mark.parametrize("credentials, source, expected_output", [
    (NON_MEMBER, WRITE_SOURCE + PRINT_MODE, b"0o100666\n"),
    (ROOT_GROUP_MEMBER, WRITE_SOURCE + PRINT_MODE, b"0o102666\n"),
    (NON_MEMBER, "os.truncate('file', 1)" + PRINT_MODE, b"0o100666\n"),
    ("", "os.chown('file', 61234, 0); os.chmod('file', 0o2666); os.setgroups([]); os.setgid(61234);"
     "os.setuid(61234); os.chown('file', -1, 61234)" + PRINT_MODE, b"0o100666\n"),
    ("", "os.chmod('file', 0o6666); os.setgroups([]); os.setgid(61234); os.setuid(61234);"
     + WRITE_SOURCE + PRINT_MODE, b"0o100666\n"),
    pytest.param(ROOT_GROUP_MEMBER, "os.chown('file', -1, -1)" + PRINT_MODE, b"0o102666\n",
                 marks=mark_known_issue("chown(-1, -1) from an outer PID namespace clears setgid",
                                        failure=".stdout == expected_output")),
    pytest.param("--bounding-set=-sys_admin", "print(os.listxattr('file'))", b"[]\n",
                 marks=mark_known_issue("any uid 0 of an outer PID namespace lists trusted.*",
                                        failure=".stdout == expected_output")),
], ids=["setgid", "member", "truncate", "new-group", "setuid", "chown", "trusted"])
def test_caller_of_an_outer_pid_namespace_has_no_privileges(
    cluster, credentials, source, expected_output
):
    client = cluster.use_config(cluster.config_path)
    client.command_prefix = ["unshare", "--pid", "--fork"]
    directory = cluster.make_path("job")
    job, _ = client.spawn("run", "--size", "1MiB", "--volume", f"job:{directory}", "--", "sh", "-c",
                          "touch $0/file; cat", directory, stdin=subprocess.PIPE)
    try:
        wait_until((directory / "file").exists, "the command had created its file")
        directory.chmod(0o755)
        (directory / "file").chmod(0o2666)
        os.setxattr(directory / "file", "trusted.name", b"value")
        command = ("setpriv", *credentials.split(), "/usr/bin/python3", "-c", "import os;" + source)
        assert run_command(*command, cwd=directory).stdout == expected_output
    finally:
        job.communicate(timeout=30)


@pytest.mark.parametrize("mount_options", WRITER_MODES, ids="".join)
def test_inotify_reports_no_call_of_the_mount_itself(writer):
    (writer.path / "directory").mkdir()
    with open(LIBC.inotify_init1(0), "rb", buffering=0) as watch:
        assert LIBC.inotify_add_watch(watch.fileno(), bytes(writer.path), IN_ALL_EVENTS) >= 0
        with open(writer.path / "directory/file", "wb") as file:
            time.sleep(0.02)
            file.write(b"data")
        time.sleep(1)
        os.mknod(writer.path / "marker")
        event = watch.read(INOTIFY_EVENT.size + NAME_MAX + 1)
    assert event[INOTIFY_EVENT.size:].rstrip(b"\0") == b"marker"


@requires_root
def test_exit_code_is_0_after_umount_with_a_queued_release(writer):
    (writer.path / "file").write_bytes(b"data")
    with contextlib.ExitStack() as pause_stack:
        with map_without_descriptor(writer.path / "file", 4):
            time.sleep(0.3)
            pause_stack.enter_context(pause_processes([writer.process]))
        if KERNEL_VERSION >= [6, 16]:
            assert LIBC.umount(bytes(writer.path)) == 0
        else:  # Write-backs can be queued ahead of FUSE_RELEASE, so the mount is busy.
            assert (LIBC.umount(bytes(writer.path)), ctypes.get_errno()) == (-1, errno.EBUSY)
            assert LIBC.umount2(bytes(writer.path), MNT_DETACH) == 0
    assert writer.wait_after_unmount(timeout=20) == 0
