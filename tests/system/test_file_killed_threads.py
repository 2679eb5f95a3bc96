"""A write whose thread is killed, while the descriptors of its process stay open."""

import os
import signal
import threading
import time

import pytest

from harness.files import MIB
from harness.forked_calls import wait_for_exit_code
from harness.mappings import map_without_descriptor, pause_writer_after_copy
from harness.system_calls import close_on_exit


@pytest.mark.parametrize("ends_process", [True, False])
def test_write_that_execve_kills_leaves_no_bytes(cluster, writer, reader, ends_process):
    def execute_program():
        os.read(trigger_output, 1)
        os.execvp("sleep", ["sleep", "60"])

    def overwrite_file(source):
        descriptor = os.open(path, os.O_RDWR)
        os.set_inheritable(descriptor, True)
        threading.Thread(target=execute_program).start()
        os.pwrite(descriptor, source, 0)

    def end_process():
        os.kill(pid, signal.SIGKILL)
        wait_for_exit_code(pid)

    path = writer.path / "file"
    path.write_bytes(b"A" * MIB)
    trigger_output, trigger_input = os.pipe()
    with (
        close_on_exit(trigger_output),
        close_on_exit(trigger_input),
        open(path, "rb", buffering=0) as file,
        map_without_descriptor(path, MIB),
    ):
        with pause_writer_after_copy(cluster, writer, b"K" * MIB, overwrite_file) as pid:
            os.write(trigger_input, b"x")
            time.sleep(0.2)
        if ends_process:
            end_process()
        os.fsync(file.fileno())
        data = file.read()
        if not ends_process:
            end_process()
    assert set(data) == set((reader.path / "file").read_bytes())
