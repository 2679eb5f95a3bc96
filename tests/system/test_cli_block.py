"""`ramvol write` and `ramvol read`."""

import contextlib
import json
import os
import signal
import subprocess
import time

import psutil
import pytest

from harness.front_ends import list_runtime_libraries
from harness.processes import pause_processes
from harness.programs import RAMVOL, assert_error, run_command
from harness.waiting import FAILOVER_SECONDS, wait_until

MIB = 1 << 20


@contextlib.contextmanager
def start_with_pipes(cluster, *arguments):
    pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
    with psutil.Popen([RAMVOL, *arguments], env=cluster.environment, **pipes) as process:
        try:
            yield process
        finally:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.kill()


@contextlib.contextmanager
def start_attached_writer(cluster):
    with start_with_pipes(cluster, "write", "v") as writer:
        wait_until(lambda: cluster.get_volume_info("v")["attached"], "the writer was attached")
        yield writer


def test_ranges_of_any_length_and_alignment(cluster):
    expected = bytearray(24 * MIB + 17)
    cluster.create_volume("v", kind="block", size=len(expected))
    for offset, length in [
        (0, 0),
        (4095, 2),
        (1, 20 * MIB + 3),
        (2 * MIB, MIB),
        (len(expected) - MIB, MIB),
        (len(expected), 0),
    ]:
        data = os.urandom(length)
        result = cluster.run("write", "v", "--offset", offset, "--json", input=data)
        assert json.loads(result.stdout)["written_bytes"] == length
        assert cluster.read_volume("v", length, offset) == data
        expected[offset:offset + length] = data

    assert cluster.run("read", "v").stdout == expected
    assert cluster.run("read", "v", "--offset", "23MiB").stdout == expected[23 * MIB:]


def test_range_past_the_end_is_refused(cluster):
    cluster.create_volume("v", kind="block", size=4 * MIB)
    input_path = cluster.make_path("input")
    input_path.write_bytes(b"x" * (4 * MIB + 1))

    with input_path.open("rb") as input_file:
        assert_error(cluster.run("write", "v", stdin=input_file, check=False), "invalid_argument")
    for arguments in [
        ("write", "v", "--offset", 4 * MIB - 1),
        ("read", "v", "--offset", 4 * MIB + 1),
        ("read", "v", "--offset", 1, "--length", "4MiB"),
        ("read", "v", "--offset", 2**63 - 1, "--length", 2**63 - 1),
    ]:
        result = cluster.run(*arguments, input=b"xx", check=False)
        assert f"size_bytes={4 * MIB}" in assert_error(result, "invalid_argument")
        assert result.stdout == b""
    assert cluster.run("read", "v").stdout == bytes(4 * MIB)

    result = cluster.run("write", "v", input=input_path.read_bytes(), check=False)
    assert f"the first {4 * MIB} bytes" in assert_error(result, "no_space")
    with input_path.open("rb") as input_file:
        input_file.seek(1)
        cluster.run("write", "v", stdin=input_file)


def test_files_volume_is_refused(cluster):
    cluster.create_volume("v")
    for command in ["write", "write", "read"]:  # A leaked attachment would make the second busy.
        result = cluster.run(command, "v", input=b"x", check=False)
        assert "kind=files" in assert_error(result, "invalid_argument")


def test_closed_standard_stream_is_an_error(cluster):
    cluster.create_volume("v", kind="block")
    for command in ['"$0" write v <&-', '"$0" read v >&-']:
        result = run_command("sh", "-c", command, RAMVOL, env=cluster.environment, check=False)
        assert result.returncode == 1
        assert b"Bad file descriptor" in result.stderr


def test_writer_keeps_its_attachment_while_the_input_is_idle(cluster):
    cluster.create_volume("v", kind="block")
    with start_attached_writer(cluster) as writer:
        time.sleep(FAILOVER_SECONDS + 1)
        assert str(writer.pid) in assert_error(cluster.run("write", "v", check=False), "busy")
        assert_error(cluster.run("write", "v", "--wait", "200ms", check=False), "busy")
        successor, _ = cluster.spawn("write", "v", "--wait", "60s")
        writer.communicate(b"late", timeout=60)
        assert writer.returncode == 0

    assert successor.wait(60) == 0
    assert cluster.read_volume("v", 4) == b"late"


def test_paused_writer_expires(cluster):
    cluster.create_volume("v", kind="block")
    with start_attached_writer(cluster) as writer:
        with pause_processes([writer]):
            cluster.run("write", "v", "--wait", "60s", input=b"new")
        _, message = writer.communicate(b"old", timeout=60)
        assert (writer.returncode, message.split(b":")[0]) == (5, b"expired")

    assert cluster.read_volume("v", 3) == b"new"


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGINT])
def test_signal_releases_the_attachment(cluster, signal_number):
    cluster.create_volume("v", kind="block")
    with start_attached_writer(cluster) as writer:
        writer.stdin.write(b"x" * 3 * MIB)  # Exceeds the pipe, so the writer has started to copy.
        writer.send_signal(signal_number)
        assert writer.wait(60) == -signal_number

    cluster.write_volume("v", b"successor")


def test_read_has_bounded_memory_and_reports_output_errors(cluster):
    is_sanitized = any("san.so" in path for path in list_runtime_libraries(RAMVOL))
    cluster.create_volume("v", kind="block", size=512 * MIB)
    with start_with_pipes(cluster, "read", "v") as reader:
        for _ in range(256):
            assert reader.stdout.read(MIB) == bytes(MIB)
        assert reader.memory_info().rss < (224 if is_sanitized else 128) * MIB
        reader.stdout.close()
        assert reader.wait(60) == -signal.SIGPIPE
        assert reader.stderr.read() == b""

    for arguments in [("read", "v"), ("volume", "list")]:
        with open("/dev/full", "wb") as full_device:
            streams = {"stdout": full_device, "stderr": subprocess.PIPE}
            result = subprocess.run([RAMVOL, *arguments], env=cluster.environment, **streams)
        assert result.returncode == 1
        assert b"No space left on device" in result.stderr
