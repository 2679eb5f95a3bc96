"""`ramvol nbd` and the nbdkit plugin, with libnbd, fio and qemu-img as clients."""

import errno
import itertools
import os
import random
import socket
import stat
import struct
from concurrent.futures import ThreadPoolExecutor

import nbd
import psutil
import pytest

from harness.front_ends import FrontEnd, export_volume, export_with_nbdkit, run_front_end
from harness.processes import kill_processes, pause_processes
from harness.programs import BUILD_DIRECTORY, RAMVOL, assert_error, run_command
from harness.waiting import (
    FAILOVER_SECONDS, assert_duration_below, repeat_in_background, wait_until
)

MIB = 1 << 20
PLUGIN_PATH = BUILD_DIRECTORY / "lib" / "ramvol" / "nbdkit-ramvol-plugin.so"
OPTION_MAGIC = b"IHAVEOPT"
READ, WRITE, DISCONNECT = 0, 1, 2


def export_plugin(cluster, volume_name, *options):
    is_read_only = "--read-only" in options
    return export_with_nbdkit(
        cluster, PLUGIN_PATH, f"volume={volume_name}", f"read-only={is_read_only}"
    )


with_both_servers = pytest.mark.parametrize("start_export", [export_volume, export_plugin])


def connect_socket(export):
    """Return a socket that has received the server's greeting."""
    connection = socket.socket(socket.AF_UNIX)
    connection.connect(str(export.path))
    assert connection.recv(18, socket.MSG_WAITALL) == b"NBDMAGIC" + OPTION_MAGIC + b"\0\3"
    return connection


def select_export(connection):
    """Negotiate with NBD_OPT_EXPORT_NAME, and return the size of the export."""
    connection.sendall(struct.pack(">I8sII", 1, OPTION_MAGIC, 1, 0))
    return struct.unpack(">Q126x", connection.recv(134, socket.MSG_WAITALL))[0]


def encode_request(command, cookie, offset=0, length=0, flags=0):
    return struct.pack(">IHHQQI", 0x25609513, flags, command, cookie, offset, length)


def receive_reply(connection):
    """Return the errno and the cookie."""
    return struct.unpack(">4xIQ", connection.recv(16, socket.MSG_WAITALL))


def assert_nbd_error(expected_errno, operation, *arguments):
    with pytest.raises(nbd.Error) as error:
        operation(*arguments)
    assert error.value.errnum == expected_errno


def test_fio_verifies_while_daemons_are_killed(cluster, is_full_size):
    job_size = (256 if is_full_size else 32) * MIB
    cluster.create_volume("v", kind="block", size=2 * job_size)
    node_names = cluster.get_replica_nodes("v")
    with export_volume(cluster, "v") as export:
        with repeat_in_background(lambda: cluster.kill_daemons(*node_names), interval=1):
            for block_sizes in ["--bs=4k", "--bsrange=512-4m"]:
                run_command(
                    *("fio", "--name=verify", "--ioengine=nbd", f"--uri={export.get_nbd_uri()}"),
                    *("--rw=randwrite", block_sizes, "--iodepth=16", "--numjobs=2"),
                    *(f"--size={job_size}", f"--offset_increment={job_size}"),
                    *("--verify=crc32c", "--verify_fatal=1", "--verify_state_save=0"),
                )

    assert cluster.get_volume_info("v")["used_bytes"] == 2 * job_size
    assert cluster.run_json("volume", "verify", "v")["consistent"]


def test_qemu_img_converts_a_sparse_image_over_old_data(cluster):
    cluster.create_volume("v", kind="block", size=64 * MIB)
    cluster.write_volume("v", os.urandom(64 * MIB))
    image_path = cluster.make_path("image.raw")
    with image_path.open("wb") as image_file:
        image_file.truncate(64 * MIB)
        for offset in [0, 9 * MIB + 512, 40 * MIB + 1]:
            image_file.seek(offset)
            image_file.write(os.urandom(5 * MIB))

    with export_volume(cluster, "v") as export:
        uri = export.get_nbd_uri()
        run_command("qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", image_path, uri)
    with export_volume(cluster, "v", "--read-only") as export:
        uri = export.get_nbd_uri()
        run_command("qemu-img", "compare", "-f", "raw", "-F", "raw", image_path, uri)

    assert cluster.run("read", "v").stdout == image_path.read_bytes()
    assert cluster.get_volume_info("v")["used_bytes"] < 32 * MIB


@with_both_servers
def test_random_requests_match_a_model_on_every_connection(cluster, start_export):
    model = bytearray(40 * MIB + 123)
    cluster.create_volume("v", kind="block", size=len(model))
    generator = random.Random(1)
    with (
        start_export(cluster, "v") as export,
        start_export(cluster, "v", "--read-only") as reader,
    ):
        connections = [export.connect_nbd(), export.connect_nbd(), reader.connect_nbd()]
        assert connections[0].get_size() == len(model)
        assert connections[0].can_multi_conn()
        for _ in range(150):
            length = int(2 ** generator.uniform(0, 25))
            max_offset = len(model) - length
            offset = generator.choice([max_offset, generator.randrange(max_offset)])
            writer = generator.choice(connections[:2])
            operation = generator.choice(["write", "write", "trim", "zero"])
            data = generator.randbytes(length) if operation == "write" else bytes(length)
            if operation == "write":
                writer.pwrite(data, offset, generator.choice([0, nbd.CMD_FLAG_FUA]))
            elif operation == "trim":
                writer.trim(length, offset)
            else:
                writer.zero(length, offset, nbd.CMD_FLAG_FAST_ZERO)
            model[offset:offset + length] = data

            start = max(offset - 5000, 0)
            end = min(offset + min(length, 16 * MIB) + 5000, len(model))
            assert generator.choice(connections).pread(end - start, start) == model[start:end]
        connections[0].flush()
        assert cluster.run("read", "v").stdout == model

        connections[0].trim(len(model), 0)
        assert cluster.get_volume_info("v")["used_bytes"] <= 4096


def test_invalid_requests_change_nothing(cluster):
    cluster.create_volume("v", kind="block", size=MIB)
    with (
        export_volume(cluster, "v") as export,
        export_volume(cluster, "v", "--read-only") as reader,
    ):
        writer_connection, reader_connection = export.connect_nbd(), reader.connect_nbd()
        writer_connection.set_strict_mode(0)
        reader_connection.set_strict_mode(0)

        assert reader_connection.is_read_only()
        assert_nbd_error(errno.EPERM, reader_connection.pwrite, b"x", 0)
        assert_nbd_error(errno.ENOSPC, writer_connection.pwrite, b"xx", MIB - 1)
        assert_nbd_error(errno.EINVAL, writer_connection.pread, 2, MIB - 1)
        assert_nbd_error(errno.EPERM, reader_connection.trim, 1, 0)
        assert_nbd_error(errno.ENOSPC, writer_connection.pwrite, b"x" * 2 * MIB, 0)
        assert_nbd_error(errno.ENOSPC, writer_connection.zero, 2, 2**64 - 1)
        assert_nbd_error(errno.EINVAL, writer_connection.pwrite, b"x", 0, nbd.CMD_FLAG_NO_HOLE)
        assert_nbd_error(errno.EINVAL, writer_connection.pread, 0, 0)
        assert_nbd_error(errno.EINVAL, writer_connection.cache, 1, 0)
        assert writer_connection.pread(MIB, 0) == bytes(MIB)


@with_both_servers
@pytest.mark.parametrize("handshake_flags", [0, nbd.HANDSHAKE_FLAG_MASK])
def test_export_name_must_be_empty_or_the_volume_name(cluster, start_export, handshake_flags):
    def read_export_size(export_name):
        connection = nbd.NBD()
        # Without the flags, libnbd sends NBD_OPT_EXPORT_NAME instead of NBD_OPT_GO.
        connection.set_handshake_flags(handshake_flags)
        connection.set_export_name(export_name)
        connection.connect_unix(str(export.path))
        return connection.get_size()

    cluster.create_volume("disk", kind="block", size=MIB)
    with start_export(cluster, "disk") as export:
        with pytest.raises(nbd.Error):
            read_export_size("other")
        assert read_export_size("disk") == read_export_size("") == MIB


def test_negotiation_lists_and_describes_the_export(cluster):
    cluster.create_volume("v", kind="block", size=MIB)
    with export_volume(cluster, "v") as export:
        assert stat.S_IMODE(export.path.stat().st_mode) == 0o600
        connection = nbd.NBD()
        connection.set_opt_mode(True)
        connection.connect_unix(str(export.path))
        assert connection.opt_list(lambda name, description: 0) == 1
        connection.opt_info()
        assert connection.get_size() == MIB
        assert connection.get_block_size(nbd.SIZE_PREFERRED) == 4096
        connection.opt_abort()

        with connect_socket(export) as raw_connection:
            truncated_go_option = struct.pack(">8sIII", OPTION_MAGIC, 7, 4, 2**32 - 1)
            raw_connection.sendall(struct.pack(">I", 3) + truncated_go_option)
            assert struct.unpack(">8xIII", raw_connection.recv(20)) == (7, 2**31 + 3, 0)


def test_malformed_input_closes_only_its_connection(cluster):
    cluster.create_volume("v", kind="block", size=MIB)
    with export_volume(cluster, "v") as export:
        other_connection = export.connect_nbd()
        for is_negotiated, message, cause in [
            (False, struct.pack(">I", 4), "flags=0x4"),
            (False, struct.pack(">I8sII", 3, b"GET / HT", 7, 0), "magic=0x474554202f204854"),
            (False, struct.pack(">I8sII", 3, OPTION_MAGIC, 7, 2**31), "length=2147483648"),
            (True, bytes(28), "magic=0x0;"),
            (True, encode_request(WRITE, 1, length=4096) + b"truncated", ""),
        ]:
            with connect_socket(export) as connection:
                assert not is_negotiated or select_export(connection) == MIB
                connection.sendall(message)
                connection.shutdown(socket.SHUT_WR)
                assert connection.recv(1) == b""
            assert cause in export.log_path.read_text()
        assert other_connection.pread(MIB, 0) == bytes(MIB)


def test_pipelined_requests_complete_before_a_disconnect(cluster):
    request_count = 3000
    cluster.create_volume("v", kind="block", size=64 * MIB)
    data = os.urandom(100 * request_count)
    with export_volume(cluster, "v") as export, ThreadPoolExecutor(1) as executor:
        # A client that never reads its replies delays no other, and may disconnect at any time.
        with connect_socket(export) as stalled_connection, connect_socket(export) as connection:
            select_export(stalled_connection)
            stalled_connection.sendall(encode_request(READ, 0, length=32 * MIB) * 100)
            select_export(connection)
            requests = b"".join(
                encode_request(WRITE, offset, offset, 100) + data[offset:offset + 100]
                for offset in range(0, len(data), 100)
            )
            executor.submit(connection.sendall, requests + encode_request(DISCONNECT, 0))
            replies = [receive_reply(connection) for _ in range(request_count)]
            assert sorted(replies) == [(0, offset) for offset in range(0, len(data), 100)]
            assert connection.recv(1) == b""
        assert export.connect_nbd().pread(len(data), 0) == data
        assert export.stop() == 0


def test_receive_thread_drops_a_truncated_write_and_does_not_block_the_exit(cluster):
    write_bytes, request_count = 16384, 256
    cluster.create_volume("v", kind="block", size=64 * MIB)
    data = os.urandom(write_bytes * request_count)
    offsets = range(0, len(data), write_bytes)
    requests = b"".join(
        encode_request(WRITE, offset, offset, write_bytes) + data[offset:offset + write_bytes]
        for offset in offsets
    ) + encode_request(WRITE, 1, 0, write_bytes) + bytes(write_bytes - 1)
    with export_volume(cluster, "v") as export:
        thread_counts = [export.process.num_threads()]
        with connect_socket(export) as open_connection, connect_socket(export) as ended_connection:
            for connection in (open_connection, ended_connection):
                select_export(connection)
                connection.sendall(requests)
                replies = [receive_reply(connection) for _ in range(request_count)]
                assert sorted(replies) == [(0, offset) for offset in offsets]
                thread_counts.append(export.process.num_threads())
            # ThreadSanitizer starts a thread of its own with the first one.
            assert thread_counts[0] < thread_counts[1] == thread_counts[2] - 1
            ended_connection.shutdown(socket.SHUT_WR)
            assert ended_connection.recv(1) == b""
            assert export.connect_nbd().pread(len(data), 0) == data
            assert export.stop() == 0


def test_failed_start_gives_its_exit_code_and_leaves_no_socket(cluster):
    for name in ["attached", "sealed", "free"]:
        cluster.create_volume(name, kind="block")
    cluster.create_volume("files")
    cluster.run("volume", "seal", "sealed")
    directory = cluster.make_path("sockets")
    directory.mkdir()
    (directory / "file").write_text("content")

    with export_volume(cluster, "attached") as export:
        for volume_name, socket_path, error_name in [
            ("absent", directory / "s", "not_found"),
            ("attached", directory / "s", "busy"),
            ("sealed", directory / "s", "read_only"),
            ("files", directory / "s", "invalid_argument"),
            ("a=b c", directory / "s", "invalid_argument"),
            ("free", directory / ("s" * 108), "invalid_argument"),
            ("free", directory / "absent" / "s", "invalid_argument"),
            ("free", directory / "file", "already_exists"),
            ("free", export.path, "already_exists"),
        ]:
            result = cluster.run("nbd", volume_name, "--socket", socket_path, check=False)
            assert_error(result, error_name)
        export.connect_nbd().pwrite(b"still served", 0)

    assert os.listdir(directory) == ["file"]
    assert (directory / "file").read_text() == "content"
    cluster.write_volume("free", b"not attached")


@with_both_servers
def test_sigterm_releases_while_a_client_is_connected(cluster, start_export):
    cluster.create_volume("v", kind="block")
    with start_export(cluster, "v") as export:
        connection = export.connect_nbd()
        connection.pwrite(b"first", 0)

        assert export.stop() == 0
        assert start_export is export_plugin or not export.path.exists()
        assert export.log_path.read_text() == ""

    cluster.write_volume("v", b"second", offset=5)
    assert cluster.read_volume("v", 11) == b"firstsecond"


def test_sigterm_under_load_keeps_every_completed_write(cluster):
    cluster.create_volume("v", kind="block")

    def write_until_stopped(connection, offset):
        for counter in itertools.count(1):
            try:
                connection.pwrite(counter.to_bytes(8), offset)
            except nbd.Error as error:
                assert error.errnum != errno.EPERM
                return counter - 1

    with ThreadPoolExecutor(4) as executor, export_volume(cluster, "v") as export:
        connections = [export.connect_nbd() for _ in range(4)]
        completed_counts = executor.map(write_until_stopped, connections, range(0, 32, 8))
        wait_until(lambda: any(cluster.read_volume("v", 32)), "the writes had started")
        assert export.stop() == 0
        assert export.log_path.read_text() == ""

    for index, completed_count in enumerate(completed_counts):
        stored_count = int.from_bytes(cluster.read_volume("v", 8, offset=8 * index))
        assert stored_count in (completed_count, completed_count + 1)


def test_successor_of_a_killed_export_reuses_its_socket_path(cluster):
    cluster.create_volume("v", kind="block")
    with export_volume(cluster, "v") as export:
        export.connect_nbd().pwrite(b"data", 0)
        kill_processes([export.process])

    assert_error(cluster.run("nbd", "v", "--socket", export.path, check=False), "busy")
    assert not export.path.exists()
    command = cluster.spawn("nbd", "v", "--socket", export.path, "--wait", "60s")
    with run_front_end(FrontEnd(export.path, *command), os.path.exists) as successor:
        assert successor.connect_nbd().pread(4, 0) == b"data"


def test_lapsed_export_stays_failed(cluster):
    cluster.create_volume("v", kind="block")
    with export_volume(cluster, "v") as export:
        old_connection = export.connect_nbd()
        with pause_processes([export.process]):
            cluster.run("write", "v", "--wait", "60s", input=b"new")

        for connection in [old_connection, export.connect_nbd()]:
            assert_nbd_error(errno.EPERM, connection.pwrite, b"old", 0)
            assert_nbd_error(errno.EPERM, connection.trim, 4096, 0)
            assert_nbd_error(errno.EPERM, connection.pread, 3, 0)
            assert_nbd_error(errno.EPERM, connection.flush)
        assert export.stop() == 5
        assert export.log_path.read_text().startswith("expired:")

    assert cluster.read_volume("v", 3) == b"new"


def test_reads_fail_with_eio_once_the_volume_is_deleted(cluster):
    cluster.create_volume("v", kind="block")
    with export_volume(cluster, "v", "--read-only") as export:
        connection = export.connect_nbd()
        cluster.run("volume", "delete", "v")

        def is_failed():
            try:
                connection.pread(1, 0)
            except nbd.Error:
                return True
            return False

        wait_until(is_failed, "the replicas were deleted")
        assert_nbd_error(errno.EIO, connection.pread, 1, 0)


def test_reads_that_wait_in_the_socket_fail_within_the_failover_bound(cluster):
    cluster.create_volume("v", kind="block")
    daemons = [cluster.get_daemon(name) for name in cluster.get_replica_nodes("v")[:2]]
    with export_volume(cluster, "v", "--read-only") as export, connect_socket(export) as connection:
        select_export(connection)
        with pause_processes(daemons), assert_duration_below(FAILOVER_SECONDS, "the reads"):
            connection.sendall(encode_request(READ, 0, length=MIB) * 16)
            assert [receive_reply(connection) for _ in range(16)] == [(errno.EIO, 0)] * 16


def test_outlives_the_script_that_started_it(cluster):
    cluster.create_volume("v", kind="block")
    socket_path = cluster.make_path("nbd.sock")
    script = (
        '"$0" nbd v --socket "$1" >/dev/null 2>&1 & until [ -S "$1" ]; do sleep 0.1; done; echo $!'
    )
    result = run_command("sh", "-c", script, RAMVOL, socket_path, env=cluster.environment)
    process = psutil.Process(int(result.stdout))
    try:
        assert_error(cluster.run("write", "v", "--wait", "1s", input=b"x", check=False), "busy")
    finally:
        kill_processes([process])
