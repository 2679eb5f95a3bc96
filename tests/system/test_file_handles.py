"""File handles, with which overlayfs finds the lower file of an index entry in a later mount."""

import ctypes
import errno
import os
import struct

import pytest

from harness.files import assert_errno, requires_root
from harness.front_ends import mount_volume
from harness.system_calls import check_result, close_on_exit

LIBC = ctypes.CDLL(None, use_errno=True)
MAX_HANDLE_BYTES = 128

pytestmark = requires_root


def encode_handle(path):
    handle = ctypes.create_string_buffer(struct.pack("I", MAX_HANDLE_BYTES), MAX_HANDLE_BYTES + 8)
    mount_id = ctypes.c_int()
    check_result(LIBC.name_to_handle_at(-1, bytes(path), handle, ctypes.byref(mount_id), 0))
    return handle


def open_handle(mount, handle):
    with close_on_exit(os.open(mount.path, os.O_RDONLY)) as root:
        return close_on_exit(check_result(LIBC.open_by_handle_at(root, handle, os.O_RDONLY)))


@pytest.mark.parametrize("kind", ["writer", "caching writer", "reader", "sealed"])
def test_handle_opens_its_inode_in_a_later_mount(cluster, writer, kind):
    (writer.path / "a/b/c").mkdir(parents=True)
    for name in ("file", "removed"):
        (writer.path / "a/b/c" / name).write_text(name)
    directory, file, removed = (
        encode_handle(writer.path / "a/b/c" / name) for name in (".", "file", "removed")
    )
    (writer.path / "a/b/c/removed").unlink()
    (writer.path / "a/b").rename(writer.path / "a/moved")
    assert writer.stop() == 0
    if kind == "sealed":
        cluster.run("volume", "seal", "files")
    options = {"writer": (), "caching writer": ("--async",)}.get(kind, ("--read-only",))
    with mount_volume(cluster, "files", *options) as mount:
        with open_handle(mount, file) as descriptor:
            assert os.read(descriptor, 100) == b"file"
        with open_handle(mount, directory) as descriptor:
            assert os.listdir(descriptor) == ["file"]
            assert os.readlink(f"/proc/self/fd/{descriptor}") == f"{mount.path}/a/moved/c"
        with assert_errno(errno.ESTALE):
            open_handle(mount, removed)


def test_reader_opens_the_handle_of_a_file_that_is_newer_than_its_tree(writer, reader):
    with close_on_exit(os.open(reader.path, os.O_RDONLY)) as root:
        (writer.path / "file").write_text("new")
        handle = encode_handle(writer.path / "file")
        with close_on_exit(check_result(LIBC.open_by_handle_at(root, handle, 0))) as descriptor:
            assert os.read(descriptor, 100) == b"new"


def test_overlay_with_index_keeps_a_change_to_a_hard_linked_file(cluster):
    base, layer, merged = (cluster.make_path(name) for name in ("base", "layer", "merged"))
    merged.mkdir()
    cluster.run(
        "run", "--volume", f"base:{base}", "--size", "64MiB", "--seal", "--",
        "sh", "-ec", f"cd {base}; printf old > tool; ln tool tool-1.0",
    )

    def run_in_overlay(command):
        return cluster.run(
            "run", "--volume", f"base:{base}:ro", "--volume", f"layer:{layer}", "--size", "64MiB",
            "--", "unshare", "--mount", "sh", "-ec",
            f"mkdir -p {layer}/upper {layer}/work; mount -n -t overlay -o index=on,lowerdir={base},"
            f"upperdir={layer}/upper,workdir={layer}/work overlay {merged}; cd {merged}; {command}",
        ).stdout

    assert run_in_overlay("printf new > tool-1.0; rm tool-1.0; cat tool") == b"new"
    assert run_in_overlay("cat tool") == b"new"
