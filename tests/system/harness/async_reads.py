"""One read through each of the kernel's asynchronous interfaces."""

import ctypes
import mmap
import os
import struct

import pytest

IO_URING_SETUP, IO_URING_ENTER = 425, 426
IORING_OP_READ = 22
IORING_OFF_SQES = 0x10000000
IORING_ENTER_GETEVENTS = 1


def get_data(buffer: ctypes.Array[ctypes.c_char], result: int) -> bytes:
    if result < 0:
        raise OSError(-result, os.strerror(-result))
    return buffer.raw[:result]


class AioContext:
    """Destroying a context takes tens of milliseconds, so one serves many reads."""

    def __init__(self) -> None:
        self._libaio = ctypes.CDLL("libaio.so.1")
        self._context = ctypes.c_void_p()
        assert self._libaio.io_setup(1, ctypes.byref(self._context)) == 0

    def close(self) -> None:
        self._libaio.io_destroy(self._context)

    def read_range(self, descriptor: int, length: int, offset: int) -> bytes:
        buffer = ctypes.create_string_buffer(length)
        iocb = struct.pack("20xIQQq16x", descriptor, ctypes.addressof(buffer), length, offset)
        iocbs = (ctypes.c_char_p * 1)(bytes(bytearray(iocb)))  # The kernel writes to it.
        event = ctypes.create_string_buffer(32)
        assert self._libaio.io_submit(self._context, 1, iocbs) == 1
        assert self._libaio.io_getevents(self._context, 1, 1, event, None) == 1
        return get_data(buffer, struct.unpack("16xq8x", event.raw)[0])


def read_with_io_uring(descriptor: int, length: int, offset: int) -> bytes:
    libc = ctypes.CDLL(None)
    parameters = ctypes.create_string_buffer(120)  # struct io_uring_params
    ring_descriptor = libc.syscall(IO_URING_SETUP, 1, parameters)
    if ring_descriptor < 0:
        pytest.skip("io_uring is disabled")
    tail_offset, completions_offset = struct.unpack("44xI52xI16x", parameters.raw)
    buffer = ctypes.create_string_buffer(length)
    with (
        open(ring_descriptor, "rb", buffering=0),
        mmap.mmap(ring_descriptor, mmap.PAGESIZE) as rings,
        mmap.mmap(ring_descriptor, mmap.PAGESIZE, offset=IORING_OFF_SQES) as entries,
    ):
        address = ctypes.addressof(buffer)
        struct.pack_into("BiQQI", entries, 0, IORING_OP_READ, descriptor, offset, address, length)
        struct.pack_into("I", rings, tail_offset, 1)
        flags = IORING_ENTER_GETEVENTS
        assert libc.syscall(IO_URING_ENTER, ring_descriptor, 1, 1, flags, None, 0) == 1
        return get_data(buffer, struct.unpack_from("8xi", rings, completions_offset)[0])
