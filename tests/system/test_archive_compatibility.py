"""Exports as GNU tar, bsdtar, BusyBox and Python read them, and imports of files with ACLs."""

import fcntl
import io
import os
import socket
import struct
import subprocess
import sys
import tarfile
import termios

import pytest

from harness.files import MIB
from harness.front_ends import mount_volume
from harness.programs import assert_error, run_command
from harness.sample_tree import PAGE_BYTES, describe_exact_tree, write_sparse_file
from harness.waiting import wait_until

PYTHON_EXTRACTION = "import sys, tarfile; tarfile.open(None, 'r|', sys.stdin.buffer).extractall()"
EXTRACTORS = {
    "gnu": ("tar", "-xp"),
    "bsdtar": ("bsdtar", "-xpf", "-"),
    "python": (sys.executable, "-c", PYTHON_EXTRACTION),
    "busybox": ("busybox", "tar", "-x"),
}
LONG_NAME = b"\xe9" + b"n" * 110
# Latin-1, CESU-8, and both Unicode forms of one letter.
NAMES = [LONG_NAME + b"1", LONG_NAME + b"2", b"\xed\xa0\xbd\xed\xb8\x80", b"e\xcc\x81", b"\xc3\xa9"]


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(3, "256MiB")


@pytest.fixture
def source(tmp_path):
    (tmp_path / "source").mkdir()
    return tmp_path / "source"


def import_directory(cluster, directory):
    """Import `directory` as the volume "tree", with times that every program can restore."""
    for path in [*directory.rglob("*"), directory]:
        os.utime(path, (0, 0), follow_symlinks=False)
    archive = run_command("tar", "-cS", "-C", directory, ".").stdout
    cluster.run("volume", "import", "tree", "--size", "32MiB", "--seal", input=archive)


def extract_stream(extractor, stream, directory):
    directory.mkdir(exist_ok=True)
    return run_command(*EXTRACTORS[extractor], input=stream, cwd=directory, check=False)


@pytest.mark.parametrize("has_holes", [False, True])
def test_every_program_extracts_the_same_tree_or_fails(cluster, tmp_path, source, has_holes):
    for index, name in enumerate(NAMES):
        path = source / os.fsdecode(name)
        if has_holes:  # The maps end in the header, and in each of two further blocks.
            write_sparse_file(path, MIB, list(range(0, index * 24 * PAGE_BYTES, 3 * PAGE_BYTES)))
        else:
            path.write_bytes(name)
        os.link(path, f"{path}.hard")
        os.symlink(path.name, f"{path}.symbolic")
    import_directory(cluster, source)
    stream = cluster.run("volume", "export", "tree").stdout

    def describe_tree(directory):
        for path in [*directory.glob("*.symbolic"), directory]:  # Not all restore these times.
            os.utime(path, (0, 0), follow_symlinks=False)
        return describe_exact_tree(directory)

    for extractor in EXTRACTORS:
        result = extract_stream(extractor, stream, tmp_path / extractor)
        if extractor == "busybox" and has_holes:
            assert result.returncode != 0 and b"typeflag" in result.stderr
        else:
            assert (result.returncode, result.stderr) == (0, b""), extractor
            assert describe_tree(tmp_path / extractor) == describe_tree(source), extractor


def test_every_program_rejects_an_export_that_ends_at_a_page(cluster, tmp_path, source):
    for index in range(16):
        (source / f"{index}".ljust(90 + index % 2 * 20, "n")).write_bytes(b"x" * 300 * index)
    import_directory(cluster, source)
    stream = cluster.run("volume", "export", "tree").stdout

    for length in range(PAGE_BYTES, len(stream.rstrip(b"\0")), PAGE_BYTES):
        for extractor in EXTRACTORS:
            result = extract_stream(extractor, stream[:length], tmp_path / extractor)
            assert result.returncode != 0, (extractor, length)


def test_every_program_rejects_a_failed_export(cluster, tmp_path):
    with mount_volume(cluster, cluster.create_volume("live")) as writer:
        (writer.path / "file").write_bytes(bytes(4 * MIB))
        process, _ = cluster.spawn("volume", "export", "live", stdout=subprocess.PIPE)
        stream = process.stdout.read(1)
        (writer.path / "other").touch()
        stream += process.stdout.read()

    assert process.wait(30) != 0
    for extractor in EXTRACTORS:
        assert extract_stream(extractor, stream, tmp_path / extractor).returncode != 0, extractor


def count_unread_bytes(descriptor):
    return struct.unpack("i", fcntl.ioctl(descriptor, termios.FIONREAD, bytes(4)))[0]


@pytest.mark.parametrize("output_kind", ["pipe", "socket"])
def test_killed_export_ends_at_a_page(cluster, tmp_path, source, output_kind):
    for index in range(40):
        (source / str(index)).write_bytes(b"x" * 100_000)
    import_directory(cluster, source)
    reader, writer = (os.pipe() if output_kind == "pipe"
                      else [end.detach() for end in socket.socketpair()])

    with open(reader, "rb", buffering=0) as output:
        process, _ = cluster.spawn("volume", "export", "tree", stdout=writer)
        os.close(writer)
        stream = b""
        while len(stream) < 3 * MIB // 2:  # Beyond the first buffer.
            stream += output.read(PAGE_BYTES)
        wait_until(lambda: count_unread_bytes(reader) > 0, "the export wrote more")
        process.kill()
        process.wait()
        stream += output.readall()

    assert len(stream) % PAGE_BYTES == 0
    assert extract_stream("gnu", stream, tmp_path / "copy").returncode != 0


def test_import_grants_no_permission_that_an_acl_denies(cluster, source):
    cases = {
        "shared": ("u::rw,u:1234:rw,g::-,o::-", 0o600),
        "masked": ("u::rw,u:1234:rwx,g::rx,m::-,o::-", 0o600),
        "public": ("u::rw,u:1234:rw,g::r,o::r", 0o644),
        "denied-user": ("u::rw,u:1234:-,g::r,o::r", 0o600),
        "denied-group": ("u::rw,g::r,g:1234:-,o::r", 0o640),
    }
    for name, (acl, _) in cases.items():
        (source / name).touch()
        run_command("setfacl", "--set", acl, source / name)

    for index, command in enumerate([("tar", "--xattrs", "--xattrs-include=*"), ("tar", "--acls"),
                                     ("bsdtar",)]):
        archive = run_command(*command, "-cf", "-", "-C", source, ".").stdout
        cluster.run("volume", "import", f"tree-{index}", "--size", "1MiB", "--seal", input=archive)
        with mount_volume(cluster, f"tree-{index}", "--read-only") as mount:
            modes = {path.name: path.stat().st_mode & 0o777 for path in mount.path.iterdir()}
        assert modes == {name: mode for name, (_, mode) in cases.items()}, command


def test_import_refuses_a_standard_input_that_it_cannot_read(cluster):
    for redirection in ("<&-", "<&1"):
        script = f'exec "$0" volume import tree --size 1MiB {redirection}'
        result = subprocess.run(["sh", "-c", script, str(cluster.program)],
                                env=cluster.environment, capture_output=True, timeout=20)
        assert "not open for reading" in assert_error(result, "invalid_argument")


def test_attribute_names_with_a_percent_sign_survive_gnu_tar_and_bsdtar(cluster, tmp_path, source):
    portable_names, escaped_names = {"user.50%", "user.a%20b"}, {"user.%25%3D%=", "user.%3="}
    (source / "file").touch()
    for name in portable_names | escaped_names:
        os.setxattr(source / "file", name, b"value")
    archive = run_command("tar", "-c", "--xattrs", "-C", source, ".").stdout
    cluster.run("volume", "import", "tree", "--size", "1MiB", "--seal", input=archive)
    stream = cluster.run("volume", "export", "tree").stdout

    for program, expected_names in (("tar", portable_names | escaped_names),
                                    ("bsdtar", portable_names)):
        (tmp_path / program).mkdir()
        run_command(program, "-xpf", "-", "--xattrs", input=stream, cwd=tmp_path / program)
        assert set(os.listxattr(tmp_path / program / "file")) >= expected_names


def test_import_reads_the_times_that_python_writes_with_an_exponent(cluster):
    expected_times = {1e-09: "0.000000001", 1.2345678912e-05: "0.000012346", -2e-06: "-0.000002000"}
    archive = io.BytesIO()
    with tarfile.open(fileobj=archive, mode="w") as writer:
        for time in expected_times:
            member = tarfile.TarInfo(str(time))
            member.mtime = time
            writer.addfile(member)
    cluster.run("volume", "import", "tree", "--size", "1MiB", "--seal", input=archive.getvalue())

    stream = io.BytesIO(cluster.run("volume", "export", "tree").stdout)
    with tarfile.open(fileobj=stream) as reader:
        assert expected_times == {
            float(os.path.basename(member.name)): member.pax_headers["mtime"]
            for member in reader if member.isfile()}
