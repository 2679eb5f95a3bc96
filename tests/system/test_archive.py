"""`volume import`, `volume export`, `cache import` and `cache export`, with GNU tar."""

import fcntl
import os
import pty
import socket
import struct
import subprocess
import termios

import pytest

from harness.files import MIB, requires_root
from harness.front_ends import mount_volume
from harness.known_issues import mark_known_issue
from harness.programs import assert_error, run_command
from harness.sample_tree import create_sample_tree, describe_exact_tree
from harness.waiting import wait_until

EXACT_OPTIONS = ("--xattrs", "--xattrs-include=*", "--numeric-owner")


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(3, "512MiB")


def create_archive(directory, *options):
    return run_command("tar", "-c", "--format=posix", *options, "-C", directory, ".").stdout


def extract_archive(archive, directory, check=True):
    directory.mkdir()
    return run_command(
        "tar", "-xp", *EXACT_OPTIONS, "-C", directory, input=archive, check=check
    )


def create_random_archive(directory, file_count, file_bytes):
    directory.mkdir()
    for index in range(file_count):
        (directory / str(index)).write_bytes(os.urandom(file_bytes))
    return create_archive(directory)


@pytest.fixture
def sample(tmp_path):
    """The description of the sample tree, and its archive."""
    (tmp_path / "sample").mkdir(mode=0o700)
    create_sample_tree(tmp_path / "sample")
    archive = create_archive(tmp_path / "sample", "--sparse", *EXACT_OPTIONS)
    return describe_exact_tree(tmp_path / "sample"), archive


@pytest.mark.parametrize("noun, options", [("volume", ["--seal"]), ("volume", []), ("cache", [])])
def test_import_and_export_keep_the_tree_exactly(cluster, tmp_path, sample, noun, options):
    expected_tree, archive = sample

    cluster.run(noun, "import", "tree", "--size", "16MiB", *options, input=archive)

    export = cluster.run(noun, "export", "tree")
    assert export.stderr == b""
    extract_archive(export.stdout, tmp_path / "copy")
    assert describe_exact_tree(tmp_path / "copy") == expected_tree
    if noun == "cache":
        result = cluster.run("run", "--cache", "tree:job", "--", "cat", "job/\u00e9", cwd=tmp_path)
        assert result.stdout.decode() == "\u00e9"
        return
    assert cluster.get_volume_info("tree")["sealed"] == bool(options)
    with mount_volume(cluster, "tree", *(["--read-only"] if options else [])) as mount:
        assert describe_exact_tree(mount.path) == expected_tree


@mark_known_issue("the damaged stream equals a valid one without its last member",
                  failure="exited with code 0")
def test_archive_of_gnu_tar_with_a_zeroed_last_header_imports_nothing(cluster, tmp_path):
    for name in "ab":
        (tmp_path / name).touch()
    archive = run_command("tar", "-c", "--format=gnu", "-C", tmp_path, "a", "b").stdout
    damaged_archive = archive[:512] + bytes(512) + archive[1024:]
    arguments = ("volume", "import", "tree", "--size", "1MiB")
    assert_error(cluster.run(*arguments, input=damaged_archive, check=False), "invalid_argument")


def test_writable_import_fits_a_quota_that_holds_its_size(cluster, tmp_path):
    cluster.run("tenant", "create", "red", "--quota", "10MiB")
    tenant = cluster.use_tenant("red")
    archive = create_random_archive(tmp_path / "source", 7, MIB)
    empty_archive = create_random_archive(tmp_path / "empty", 0, 0)
    tenant.run("cache", "import", "key", "--size", "1MiB", input=empty_archive)

    tenant.run("volume", "import", "v", "--size", "8MiB", input=archive)

    assert [cache["key"] for cache in tenant.run_json("cache", "list")] == ["key"]
    assert tenant.get_volume_info("v")["ttl_seconds"] is None
    with mount_volume(tenant, "v") as mount:
        for directory in (mount.path, tmp_path / "source"):
            (directory / "0").write_bytes(b"changed")
    extract_archive(tenant.run("volume", "export", "v").stdout, tmp_path / "copy")
    run_command("diff", "-r", tmp_path / "source", tmp_path / "copy")


@requires_root
def test_only_the_first_writer_of_an_import_takes_its_root_directory(cluster, tmp_path):
    archive = create_random_archive(tmp_path / "source", 1, 1)
    cluster.run("volume", "import", "v", "--size", "8MiB", input=archive)
    job = ("run", "--volume", f"v:{tmp_path / 'job'}")
    command = ("--", "sh", "-c", "stat -c '%a %u' job && chmod 755 job")
    tmp_path.chmod(0o755)

    for user, expected_status in (("2001:2001", b"700 2001\n"), ("2002:2002", b"755 2001\n")):
        result = cluster.run(*job, "--user", user, *command, cwd=tmp_path, check=False)
        assert result.stdout == expected_status, result.stderr


def test_seal_keeps_the_root_directory_of_an_import(cluster, tmp_path):
    archive = create_random_archive(tmp_path / "source", 1, 1)
    cluster.run("volume", "import", "v", "--size", "8MiB", input=archive)
    expected_archive = cluster.run("volume", "export", "v").stdout

    cluster.run("volume", "seal", "v")

    assert cluster.run("volume", "export", "v").stdout == expected_archive


def test_writable_import_is_unusable_until_its_end_and_yields_to_an_earlier_volume(
    cluster, tmp_path
):
    archive = create_random_archive(tmp_path / "source", 2, MIB)
    process, log_path = cluster.spawn(
        "volume", "import", "v", "--size", "8MiB", stdin=subprocess.PIPE)
    process.stdin.write(archive[:MIB])
    process.stdin.flush()

    [volume] = cluster.run_json("volume", "list")
    for command in ("export", "seal"):
        assert_error(cluster.run("volume", command, volume["name"], check=False), "busy")
        assert_error(cluster.run("volume", command, "v", check=False), "not_found")
    cluster.create_volume("v", kind="block")
    process.communicate(archive[MIB:], 60)

    assert "already_exists" in log_path.read_text()
    assert [(volume["name"], volume["kind"]) for volume in cluster.run_json("volume", "list")] == [
        ("v", "block")]


def test_bad_archive_imports_nothing(cluster, tmp_path):
    archive = create_random_archive(tmp_path / "tree", 4, MIB)
    end_marker_offset = (len(archive.rstrip(b"\0")) + 511) // 512 * 512
    hostile_archive = create_archive(tmp_path / "tree", "-P", "--transform=s,3,../3,")
    cluster.run("cache", "import", "key", "--size", "8MiB", input=archive)
    versions = cluster.run_json("cache", "list")

    for command in (("volume", "import", "name"), ("cache", "import", "key")):
        for stream, size, error_name, text in (
            (archive[:3 * MIB], "8MiB", "invalid_argument", "truncated"),
            (archive[:end_marker_offset], "8MiB", "invalid_argument", "no end marker"),
            (run_command("gzip", input=archive).stdout, "8MiB", "invalid_argument", "uncompressed"),
            (hostile_archive, "8MiB", "invalid_argument", '".."'),
            (archive, "4MiB", "no_space", "exceeds size=4"),
        ):
            result = cluster.run(*command, "--size", size, input=stream, check=False)
            assert text in assert_error(result, error_name)

    names = [version["volume"] for version in versions]
    assert [version["volume"] for version in cluster.run_json("cache", "list")] == names
    wait_until(lambda: [volume["name"] for volume in cluster.run_json("volume", "list")] == names,
               "only the first version remained")


def test_cache_import_replaces_the_version_of_its_key(cluster, tmp_path):
    for name, file_count in (("first", 2), ("second", 1)):
        archive = create_random_archive(tmp_path / name, file_count, 1)
        cluster.run("cache", "import", "key", "--size", "1MiB", input=archive)

    extract_archive(cluster.run("cache", "export", "key").stdout, tmp_path / "copy")
    assert describe_exact_tree(tmp_path / "copy") == describe_exact_tree(tmp_path / "second")


def test_existing_name_and_missing_source_are_refused(cluster, tmp_path):
    archive = create_random_archive(tmp_path / "tree", 1, 1)
    cluster.create_volume("block", kind="block")

    result = cluster.run("volume", "import", "block", "--size", "1MiB", input=archive, check=False)
    assert_error(result, "already_exists")
    assert_error(cluster.run("volume", "export", "block", check=False), "invalid_argument")
    for noun in ("volume", "cache"):
        result = cluster.run(noun, "export", "missing", check=False)
        assert_error(result, "not_found")
        assert result.stdout == b""


def test_tokens_need_only_the_rights_of_a_job(cluster, tmp_path):
    archive = create_random_archive(tmp_path / "tree", 1, 1)
    cluster.run("tenant", "create", "team", "--quota", "64MiB")
    writer, _ = cluster.issue_token("--tenant", "team", "--read", "a*", "--write", "a*")
    reader, _ = cluster.issue_token("--tenant", "team", "--read", "a*")

    for index, command in enumerate((["volume"], ["volume", "--seal"], ["cache"])):
        noun, name = command[0], f"a{index}"
        arguments = (noun, "import", name, "--size", "1MiB", *command[1:])
        assert_error(reader.run(*arguments, input=archive, check=False), "permission_denied")
        writer.run(*arguments, input=archive)
        extract_archive(reader.run(noun, "export", name).stdout, tmp_path / name)
        assert describe_exact_tree(tmp_path / name) == describe_exact_tree(tmp_path / "tree")


def test_streams_survive_the_death_of_every_daemon(cluster, tmp_path):
    archive = create_random_archive(tmp_path / "tree", 64, MIB)
    node_names = [node["name"] for node in cluster.list_nodes()]

    process, log_path = cluster.spawn(
        "volume", "import", "tree", "--size", "80MiB", "--seal", stdin=subprocess.PIPE
    )
    process.stdin.write(archive[:32 * MIB])
    cluster.kill_daemons(*node_names)
    process.communicate(archive[32 * MIB:], timeout=60)
    assert process.returncode == 0, log_path.read_text()

    process, log_path = cluster.spawn("volume", "export", "tree", stdout=subprocess.PIPE)
    stream = process.stdout.read(8 * MIB)
    cluster.kill_daemons(*node_names)
    stream += process.stdout.read()
    assert process.wait(60) == 0, log_path.read_text()
    extract_archive(stream, tmp_path / "copy")
    assert describe_exact_tree(tmp_path / "copy") == describe_exact_tree(tmp_path / "tree")


def test_export_of_a_volume_that_is_written_fails_and_so_does_tar(cluster, tmp_path):
    with mount_volume(cluster, cluster.create_volume("live")) as writer:
        for name in "ab":
            (writer.path / name).write_bytes(bytes(4 * MIB))
        with socket.socket(socket.AF_UNIX) as listener:
            listener.bind(str(writer.path / "socket"))
        export = cluster.run("volume", "export", "live")
        assert b"1 socket" in export.stderr
        extract_archive(export.stdout, tmp_path / "idle")

        process, log_path = cluster.spawn("volume", "export", "live", stdout=subprocess.PIPE)
        stream = process.stdout.read(1)
        (writer.path / "b").write_bytes(b"changed")
        stream += process.stdout.read()

    assert process.wait(30) == 4
    assert "was written during its export" in log_path.read_text()
    assert extract_archive(stream, tmp_path / "copy", check=False).returncode != 0


def test_terminal_gets_a_progress_bar_and_no_archive(cluster, tmp_path):
    (tmp_path / "archive").write_bytes(create_random_archive(tmp_path / "tree", 2, MIB))
    controller, terminal = pty.openpty()
    fcntl.ioctl(terminal, termios.TIOCSWINSZ, struct.pack("4H", 24, 80, 0, 0))

    def run_on_terminal(*arguments, **streams):
        command = [cluster.program, "volume", *arguments]
        process = subprocess.run(command, env=cluster.environment, stderr=terminal, **streams)
        return process.returncode, os.read(controller, 65536).decode()

    with (tmp_path / "archive").open("rb") as archive:
        exit_code, text = run_on_terminal("import", "tree", "--size", "4MiB", stdin=archive)
    assert (exit_code, f"[{'#' * 20}] 3/3 MiB" in text) == (0, True), text
    exit_code, text = run_on_terminal("export", "tree", stdout=subprocess.DEVNULL)
    assert (exit_code, f"[{'#' * 20}] 2/2 MiB" in text) == (0, True), text
    exit_code, text = run_on_terminal("export", "tree", stdout=terminal)
    assert (exit_code, "stdout is a terminal" in text) == (2, True), text
    os.close(controller)
    os.close(terminal)
