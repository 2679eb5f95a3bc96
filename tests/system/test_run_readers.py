"""The command of `ramvol run` never gets an old size or page from a killed or paused reader."""

import signal
import subprocess
import sys
import time

import psutil
import pytest

from harness.processes import is_alive, pause_processes, send_signal, wait_for_exit
from harness.programs import EXIT_CODES, run_command
from harness.waiting import wait_until

# After a line of input, it prints what the kernel answers without a request.
READER_SOURCE = """
import fcntl, mmap, os, sys, termios
file = open(sys.argv[1], "rb")
mapping = mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE, mmap.PROT_READ)
print(os.getpid(), mapping[:3], flush=True)
sys.stdin.readline()
print("size", fcntl.ioctl(file, termios.FIONREAD, bytes(4))[0], flush=True)
print("page", mapping[:3], flush=True)
"""


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(3)


@pytest.fixture
def job(cluster, writer, tmp_path):
    """The process of `ramvol run`, its command and its log, once the command has mapped a file."""
    (writer.path / "file").write_bytes(b"old")
    process, log_path = cluster.spawn(
        "run", "--volume", f"files:{tmp_path}:ro", "--",
        sys.executable, "-c", READER_SOURCE, tmp_path / "file", stdin=subprocess.PIPE,
    )
    wait_until(lambda: "old" in log_path.read_text(), "the command had mapped its file")
    yield process, psutil.Process(int(log_path.read_text().split()[0])), log_path
    run_command("fusermount3", "-u", "-z", tmp_path, check=False)


def change_file(writer):
    with open(writer.path / "file", "r+b") as file:
        file.write(b"new data")


def is_stopped(process):
    return process.status() == psutil.STATUS_STOPPED


@pytest.mark.parametrize("is_watchdog_paused", [False, True], ids=["alone", "with-watchdog"])
def test_command_waits_for_its_paused_reader(writer, job, is_watchdog_paused):
    process, command, log_path = job
    watchdog = next(child for child in process.children() if child.name() == "ramvol-watchdog")
    with pause_processes([process, watchdog] if is_watchdog_paused else [process]):
        change_file(writer)
        wait_until(lambda: is_stopped(command), "the command was stopped", timeout=5)
        process.stdin.close()
    assert (process.wait(30), log_path.read_text().splitlines()[-2:]) == (
        0, ["size 8", "page b'new'"]
    )


def test_each_pause_resumes_only_the_descendants_that_it_stopped(cluster, writer, tmp_path):
    (writer.path / "file").write_bytes(b"old")
    process, log_path = cluster.spawn(
        "run", "--volume", f"files:{tmp_path}:ro", "--", "sh", "-c",
        "exec 3< $0; cat <&3; sleep 600 & a=$!; setsid sleep 600 & echo ' ids' $a $!; cat",
        tmp_path / "file", stdin=subprocess.PIPE,
    )
    wait_until(lambda: "\n" in log_path.read_text(), "the command had started its children")
    stopped_child, child = (psutil.Process(int(word)) for word in log_path.read_text().split()[2:])
    with pause_processes([stopped_child]):
        for _ in range(2):
            with open(tmp_path / "file", "rb") as file:  # A lease ends only after a read.
                file.read()
                with pause_processes([process]):
                    wait_until(lambda: is_stopped(child), "the child was stopped", timeout=10)
            wait_until(lambda: not is_stopped(child), "the child was resumed")
        assert is_stopped(stopped_child)
    process.stdin.close()
    assert process.wait(30) == 0, log_path.read_text()


@pytest.mark.parametrize("does_command_exit", [False, True], ids=["running", "exited"])
def test_job_fails_if_its_supervisor_was_paused_with_the_reader(writer, job, does_command_exit):
    process, command, log_path = job
    with pause_processes([command.parent()]):
        with pause_processes([process]):
            change_file(writer)
        if does_command_exit:
            process.stdin.close()
            wait_until(lambda: not is_alive(command), "the command had exited")
        change_file(writer)
        time.sleep(1)  # The reader gets a new lease.
    assert process.wait(30) == EXIT_CODES["expired"], log_path.read_text()


@pytest.mark.parametrize("does_command_exit", [False, True], ids=["running", "exited"])
def test_job_survives_a_pause_with_its_supervisor_if_nothing_is_written(job, does_command_exit):
    process, command, log_path = job
    with pause_processes([process, command.parent()]):
        time.sleep(2.5)  # The lease expires.
        if does_command_exit:
            process.stdin.close()
            time.sleep(0.5)
    time.sleep(1)
    process.stdin.close()
    assert (process.wait(30), log_path.read_text().splitlines()[-1]) == (0, "page b'old'")


@pytest.mark.parametrize("does_command_exit", [False, True], ids=["running", "exited"])
@pytest.mark.parametrize("is_written", [False, True], ids=["unchanged", "written"])
def test_sigcont_beside_a_paused_reader_fails_the_job_only_after_a_write(
    writer, job, is_written, does_command_exit
):
    process, command, log_path = job
    supervisor = command.parent()
    with pause_processes([process]):
        if is_written:
            change_file(writer)
        wait_until(lambda: is_stopped(command), "the command was stopped")
        wait_until(lambda: supervisor.status() == psutil.STATUS_SLEEPING, "the stop was complete")
        command.resume()
        if does_command_exit:
            command.terminate()
            wait_until(lambda: not is_alive(command), "the command had exited")
    if not is_written:
        process.stdin.close()
    expected_code = EXIT_CODES["expired"] if is_written else 143 if does_command_exit else 0
    assert process.wait(30) == expected_code, log_path.read_text()


def test_command_is_killed_with_its_reader(job):
    process, command, _ = job
    send_signal([process], signal.SIGKILL)
    wait_for_exit([command])


def test_command_survives_an_outage_that_ends_the_lease_of_a_running_reader(cluster, writer, job):
    process, _, log_path = job
    with cluster.pause_daemons(*cluster.get_replica_nodes("files")):
        time.sleep(3)
    change_file(writer)
    process.communicate(b"\n", timeout=30)
    assert (process.returncode, log_path.read_text().splitlines()[-2:]) == (
        0, ["size 8", "page b'new'"]
    )


def test_command_without_an_open_file_survives_a_pause(cluster, writer, tmp_path):
    (writer.path / "file").write_bytes(b"old")
    process, log_path = cluster.spawn(
        "run", "--volume", f"files:{tmp_path}:ro", "--",
        "sh", "-c", "cat $0; read line; cat $0", tmp_path / "file", stdin=subprocess.PIPE,
    )
    wait_until(lambda: "old" in log_path.read_text(), "the command had read its file")
    time.sleep(2)  # The reader may keep its lease for a while after the last close.
    with pause_processes([process]):
        change_file(writer)
        time.sleep(2)
    process.communicate(b"\n", timeout=30)
    assert (process.returncode, log_path.read_text()) == (0, "oldnew data")
