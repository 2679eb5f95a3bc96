"""Extended attributes, O_TMPFILE and overlayfs. test_file_random.py compares them with tmpfs."""

import errno
import os
import stat
import struct

import pytest

from harness.files import (
    MIB, WRITER_MODES, assert_errno, describe_tree, read_extended_attributes, requires_root,
    switch_user,
)
from harness.front_ends import mount_volume
from harness.programs import run_command

MAX_VALUE_BYTES = 16 << 10
CAPABILITY_NAME = "security.capability"
CAP_NET_RAW_VALUE = struct.pack("<5I", 0x02000001, 1 << 13, 0, 0, 0)
# The owner, the user 1001, the group, the mask and the others.
ACL_ENTRIES = ((1, 6, -1), (2, 0, 1001), (4, 4, -1), (16, 4, -1), (32, 4, -1))
ACL_VALUE = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in ACL_ENTRIES)

# Each kind of change that overlayfs implements differently.
OVERLAY_SCRIPT = """
cd "$1"
echo appended >> changed
rm removed
mv renamed directory/moved
rm -r replaced; mkdir replaced; echo new > replaced/new
chmod 600 directory/file
ln directory/file link
mv tree moved-tree
mv setuid moved-setuid
chown 1001 chowned
chmod 6755 changed; chown 1001:1001 changed
"""


def test_limits_and_unsupported_names(writer):
    path = writer.path / "file"
    path.touch()
    with assert_errno(errno.E2BIG):
        os.setxattr(path, "user.large", bytes(MAX_VALUE_BYTES + 1))
    expected = {f"user.{index:0250}": os.urandom(MAX_VALUE_BYTES) for index in range(3)}
    for name, value in expected.items():
        os.setxattr(path, name, value)
    with assert_errno(errno.ENOSPC):
        os.setxattr(path, "user.fourth", bytes(MAX_VALUE_BYTES))
    for name, value in (("system.posix_acl_access", ACL_VALUE), ("security.selinux", b"label")):
        with assert_errno(errno.EOPNOTSUPP, *([errno.EPERM] if os.geteuid() != 0 else [])):
            os.setxattr(path, name, value)
    with assert_errno(errno.EOPNOTSUPP):  # After that error, `ls -l` stops asking.
        os.getxattr(path, "system.posix_acl_access")
    assert read_extended_attributes(path) == expected


@requires_root
def test_open_descriptor_of_reader_sees_every_acknowledged_attribute(writer, reader):
    (writer.path / "file").touch()
    with open(reader.path / "file") as file:
        for index in range(30):
            name, value = ("user.a", "trusted.a")[index % 2], b"%d" % index
            os.setxattr(writer.path / "file", name, value)
            assert os.getxattr(file.fileno(), name) == value
            os.removexattr(writer.path / "file", name)
            assert os.listxattr(file.fileno()) == []
        with assert_errno(errno.EROFS):
            os.setxattr(file.fileno(), "user.a", b"")


@requires_root
@pytest.mark.parametrize("mount_options", [(), ("--async",)])
def test_changes_drop_capabilities(writer):
    path = writer.path / "program"
    with open(path, "wb", buffering=0) as file:
        for change in (
            lambda: file.write(b"data"),
            lambda: file.write(b"more"),
            lambda: file.truncate(1),
            lambda: os.posix_fallocate(file.fileno(), 0, 4096),
            lambda: path.open("w").close(),
            lambda: os.chown(path, 0, 0),
        ):
            os.setxattr(path, CAPABILITY_NAME, CAP_NET_RAW_VALUE)
            path.chmod(0o755)
            os.utime(path)
            assert read_extended_attributes(path) == {CAPABILITY_NAME: CAP_NET_RAW_VALUE}
            change()
            assert read_extended_attributes(path) == {}


@requires_root
def test_chown_of_another_users_setuid_file(writer):
    (writer.path / "program").touch()
    with open(writer.path / "program") as file:
        os.fchmod(file.fileno(), 0o4755)
        with switch_user(1001, 1001), assert_errno(errno.EPERM):
            os.fchown(file.fileno(), -1, -1)
        assert stat.S_IMODE(os.fstat(file.fileno()).st_mode) == 0o4755
        os.fchown(file.fileno(), 1001, 1001)
        os.fchmod(file.fileno(), 0o6755)
        os.fchown(file.fileno(), 1002, -1)
        assert stat.S_IMODE(os.fstat(file.fileno()).st_mode) == 0o755


@requires_root
def test_cp_and_tar_keep_everything(writer, reader):
    source = writer.path / "source"
    (source / "directory").mkdir(parents=True)
    (source / "program").write_bytes(b"code")
    (source / "link").symlink_to("program")
    os.mknod(source / "whiteout", stat.S_IFCHR)
    os.chown(source / "program", 1001, 1002)
    os.setxattr(source / "program", CAPABILITY_NAME, CAP_NET_RAW_VALUE)
    os.setxattr(source / "program", "user.binary", bytes(range(256)))
    os.setxattr(source / "directory", "user.empty", b"")
    os.setxattr(source / "link", "trusted.name", b"value", follow_symlinks=False)
    script = """cp -a "$1/source" copy; mkdir unpacked
        tar --xattrs -cC "$1/source" . | tar --xattrs --xattrs-include='*' -xC unpacked"""
    assert run_command("sh", "-ec", script, "sh", reader.path, cwd=writer.path).stderr == b""
    assert len(read_extended_attributes(reader.path / "copy" / "program")) == 2
    for name in ("copy", "unpacked"):
        assert describe_tree(reader.path / name) == describe_tree(source)


@pytest.mark.parametrize("mount_options", [(), ("--async",)])
def test_unnamed_file_takes_space_only_while_open(cluster, mount_options):
    name = cluster.create_volume("small", size=8 * MIB)
    data = os.urandom(5 * MIB)
    with mount_volume(cluster, name, *mount_options) as writer:
        for index in range(3):
            with open(os.open(writer.path, os.O_TMPFILE | os.O_RDWR, 0o640), "r+b", 0) as file:
                assert file.write(data) == len(data)
                assert os.listdir(writer.path) == [] and os.fstat(file.fileno()).st_nlink == 0
                if index == 2:
                    # With src_dir_fd, Python calls linkat and follows the link.
                    source = f"/proc/self/fd/{file.fileno()}"
                    os.link(source, writer.path / "file", src_dir_fd=file.fileno())
        with assert_errno(errno.ENOSPC):
            (writer.path / "filler").write_bytes(data)
        assert writer.stop() == 0
    with mount_volume(cluster, name, "--read-only") as reader:
        assert (reader.path / "file").read_bytes() == data


def describe_merged_tree(directory):
    """overlayfs reports one link for a merged directory, so this omits those counts."""
    return {
        path.relative_to(directory): path.stat().st_mode if path.is_dir() else describe_tree(path)
        for path in directory.rglob("*")
    }


def describe_overlay_after_script(directory, options, script):
    """Mount an overlay with `options` on `directory`, run `script`, and describe the result."""
    run_command("mount", "-t", "overlay", "-o", options, "overlay", directory)
    try:
        run_command("sh", "-ec", script, "sh", directory)
        return describe_merged_tree(directory)
    finally:
        run_command("umount", directory)


@requires_root
@pytest.mark.parametrize("mount_options", WRITER_MODES)
def test_mount_is_upper_and_lower_directory_of_overlayfs(cluster, writer, reader, mount_options):
    lower, merged, expected = map(cluster.make_path, ("lower", "merged", "expected"))
    for name in ("changed", "removed", "renamed", "directory/file", "replaced/old", "tree/leaf"):
        (lower / name).parent.mkdir(parents=True, exist_ok=True)
        (lower / name).write_text(name)
    for name in ("setuid", "chowned"):
        (lower / name).write_text(name)
        (lower / name).chmod(0o6755)
    merged.mkdir()
    run_command("cp", "-a", lower, expected)
    run_command("sh", "-ec", OVERLAY_SCRIPT, "sh", expected)
    expected_tree = describe_merged_tree(expected)

    for index, options in enumerate(("redirect_dir=on", "userxattr")):
        upper, work = writer.path / f"upper-{index}", writer.path / f"work-{index}"
        upper.mkdir()
        work.mkdir()
        directories = f"lowerdir={lower},upperdir={upper},workdir={work}"
        script = f"{OVERLAY_SCRIPT}sync ."
        assert describe_overlay_after_script(merged, f"{options},{directories}", script) == (
            expected_tree
        )
        assert (upper / "removed").is_char_device()
        layers = f"{options},lowerdir={reader.path / upper.name}:{lower}"
        assert describe_overlay_after_script(merged, layers, ":") == expected_tree
