"""A BPF program that hides the returns of one thread's system calls from tracing. Needs root."""

import contextlib
import ctypes
import fcntl
import os
import platform
import struct
import threading
from collections.abc import Iterator

import pytest

from harness.programs import run_command
from harness.system_calls import close_on_exit

CALL_NUMBERS = {"x86_64": (321, 298), "aarch64": (280, 241)}  # Of bpf and perf_event_open.
BPF_PROG_LOAD, BPF_PROG_TYPE_TRACEPOINT, BPF_GET_NS_CURRENT_PID_TGID = 5, 5, 120
PERF_TYPE_TRACEPOINT, PERF_EVENT_IOC_SET_BPF = 2, 0x40042408


def encode_instruction(
    opcode: int, target: int = 0, source: int = 0, offset: int = 0, value: int = 0
) -> bytes:
    return struct.pack("<BBhI", opcode, source << 4 | target, offset, value & 0xFFFFFFFF)


def encode_filter(thread_id: int) -> bytes:
    """The program returns 0, which drops the event, only for `thread_id` of this PID namespace."""
    namespace = os.stat("/proc/self/ns/pid")
    return b"".join([
        encode_instruction(0xB4, 1, value=namespace.st_dev),  # w1 = value
        encode_instruction(0xB4, 2, value=namespace.st_ino),  # w2 = value
        encode_instruction(0xBF, 3, 10),  # r3 = r10
        encode_instruction(0x07, 3, value=-8),  # r3 += value
        encode_instruction(0xB4, 4, value=8),  # w4 = value
        encode_instruction(0x85, value=BPF_GET_NS_CURRENT_PID_TGID),  # call
        encode_instruction(0x61, 1, 10, offset=-8),  # r1 = *(u32*)(r10 + offset)
        encode_instruction(0xB4, 0, value=1),  # w0 = value
        encode_instruction(0x55, 1, offset=1, value=thread_id),  # if r1 != value, skip one
        encode_instruction(0xB4, 0, value=0),  # w0 = value
        encode_instruction(0x95),  # exit
    ])


def read_tracepoint_id() -> int:
    script = "mount -t tracefs none /mnt && cat /mnt/events/raw_syscalls/sys_exit/id"
    return int(run_command("unshare", "--mount", "sh", "-c", script).stdout)


def open_by_call(number: int, *arguments: object) -> int:
    descriptor = int(ctypes.CDLL(None, use_errno=True).syscall(number, *arguments))
    if descriptor < 0:
        pytest.skip(f"system call {number} failed: {os.strerror(ctypes.get_errno())}")
    return descriptor


@contextlib.contextmanager
def hide_system_call_exits() -> Iterator[None]:
    """Drop the events of raw_syscalls:sys_exit for the calling thread, and pass all others."""
    if platform.machine() not in CALL_NUMBERS:
        pytest.skip(f"CALL_NUMBERS lacks {platform.machine()}")
    bpf_number, perf_number = CALL_NUMBERS[platform.machine()]
    code = encode_filter(threading.get_native_id())
    buffers = [ctypes.create_string_buffer(data) for data in (code, b"")]  # No license.
    program_attributes = struct.pack(
        "IIQQ", BPF_PROG_TYPE_TRACEPOINT, len(code) // 8, *map(ctypes.addressof, buffers)
    )
    event_attributes = struct.pack("IIQ48x", PERF_TYPE_TRACEPOINT, 64, read_tracepoint_id())
    with (
        close_on_exit(
            open_by_call(bpf_number, BPF_PROG_LOAD, program_attributes, len(program_attributes))
        ) as program,
        close_on_exit(
            open_by_call(perf_number, event_attributes, 0, -1, -1, ctypes.c_ulong(0))
        ) as event,
    ):
        fcntl.ioctl(event, PERF_EVENT_IOC_SET_BPF, program)
        yield
