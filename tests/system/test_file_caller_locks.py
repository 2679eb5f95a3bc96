"""The mount keeps answering while its inspection of a process waits for that process."""

import mmap
import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.files import MIB, PROVIDE_FUSE, requires_root
from harness.forked_calls import fork_call, wait_for_exit_code
from harness.mappings import map_source_file
from harness.processes import pause_processes, read_thread_files
from harness.programs import run_command
from harness.system_calls import KERNEL_VERSION
from harness.waiting import wait_until
from test_run_processes import AS_NOBODY, home  # noqa: F401

pytestmark = requires_root

# It keeps no descriptor, so only its mappings show that it uses the mount.
REPLACE_DIRTY_MAPPING = """
import ctypes, mmap, os, signal
MAP_FIXED, SIZE = 0x10, 64 * 4096
call_mmap = ctypes.CDLL(None).mmap
call_mmap.restype, call_mmap.argtypes = ctypes.c_long, [ctypes.c_long] * 6
with open("work/file", "w+b") as file:
    file.truncate(SIZE)
    address = call_mmap(0, SIZE, mmap.PROT_WRITE, mmap.MAP_SHARED, file.fileno(), 0)
for offset in range(0, SIZE, 8192):
    ctypes.memmove(address + offset, b"data", 4)
os.kill(os.getpid(), signal.SIGSTOP)
call_mmap(address, SIZE, mmap.PROT_READ, mmap.MAP_PRIVATE | mmap.MAP_ANON | MAP_FIXED, -1, 0)
"""


def test_lazily_unmounted_writer_answers_the_holder_of_an_mmap_lock(home):  # noqa: F811
    """Without root, the mount then searches the mappings of its user's processes."""
    script = f"""
    {AS_NOBODY} ./ramvol mount --config config job work & mount_id=$!
    trap 'kill -KILL $mount_id || true' EXIT
    until grep -q " $PWD/work " /proc/self/mountinfo; do kill -0 $mount_id; sleep 0.05; done
    {AS_NOBODY} /usr/bin/python3 -c '{REPLACE_DIRTY_MAPPING}' & caller_id=$!
    until grep -q '^State:.T' /proc/$caller_id/status; do sleep 0.02; done
    kill -STOP $mount_id
    until grep -q '^State:.T' /proc/$mount_id/status; do sleep 0.02; done
    kill -CONT $caller_id
    while grep -qs '^State:.[TR]' /proc/$caller_id/status; do sleep 0.02; done
    umount --lazy --no-canonicalize $PWD/work
    kill -CONT $mount_id
    timeout 20 tail --sleep-interval 0.05 --pid $mount_id -f /dev/null
    wait $caller_id; wait $mount_id
    {AS_NOBODY} ./ramvol run --config config --volume job:work -- head -c 4 work/file
    """
    assert run_command(*PROVIDE_FUSE, "sh", "-ec", script, cwd=home).stdout.endswith(b"data")


@pytest.mark.skipif(KERNEL_VERSION < [6, 18], reason="the kernel faults in the buffer by itself")
def test_writer_answers_while_it_waits_for_a_page_of_a_write_buffer(cluster, writer, reader):
    """The second buffer is a mapping of a paused mount."""

    def is_reading_remote_memory():
        stacks = read_thread_files(writer.process, "stack")
        return any("process_vm_r" in stack for stack in stacks)

    with (
        map_source_file(cluster, b"s" * 4096) as (source_mount, source),
        open(writer.path / "file", "wb", buffering=0) as output,
        open(reader.path / "file", "rb"),
        mmap.mmap(-1, MIB, mmap.MAP_PRIVATE) as mapping,
        memoryview(mapping)[48:] as buffer,
        ThreadPoolExecutor(1) as executor,
    ):
        with pause_processes(source_mount.get_processes()):
            pid = fork_call(lambda: os.writev(output.fileno(), [buffer, source]))
            wait_until(is_reading_remote_memory, "the mount read the buffers")
            executor.submit(os.mkdir, writer.path / "directory").result(timeout=20)
        assert wait_for_exit_code(pid) == 0
    assert (reader.path / "file").read_bytes() == bytes(MIB - 48) + b"s" * 4096
