"""One read through each of the kernel's asynchronous interfaces."""

import ctypes
import mmap
import os
import struct

import pytest

IO_URING_SETUP, IO_URING_ENTER, IO_URING_REGISTER = 425, 426, 427
IORING_OP_TIMEOUT, IORING_OP_READ = 11, 22
IORING_REGISTER_EVENTFD = 4
IOSQE_IO_HARDLINK, IOSQE_ASYNC = 8, 16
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
        if (result := self._libaio.io_submit(self._context, 1, iocbs)) != 1:
            return get_data(buffer, result)
        assert self._libaio.io_getevents(self._context, 1, 1, event, None) == 1
        return get_data(buffer, struct.unpack("16xq8x", event.raw)[0])


class LinkedRing:
    """Issues a read after a timeout, while its thread waits in read(2) on the ring's eventfd."""

    ENTRY_COUNT = 2

    def __init__(self, read_flags: int) -> None:
        self._libc, self._read_flags = ctypes.CDLL(None), read_flags
        self._parameters = (ctypes.c_uint32 * 30)()  # struct io_uring_params
        self._ring = self._libc.syscall(IO_URING_SETUP, self.ENTRY_COUNT, self._parameters)
        if self._ring < 0:
            pytest.skip("io_uring is disabled")
        self._rings = mmap.mmap(self._ring, mmap.PAGESIZE)
        self._entries = mmap.mmap(self._ring, mmap.PAGESIZE, offset=IORING_OFF_SQES)
        self._event = ctypes.c_int(self._libc.eventfd(0, os.O_CLOEXEC))
        assert self._libc.syscall(
            IO_URING_REGISTER, self._ring, IORING_REGISTER_EVENTFD, ctypes.byref(self._event), 1
        ) == 0
        self._request_count = 0

    def close(self) -> None:
        self._rings.close()
        self._entries.close()
        os.close(self._ring)
        os.close(self._event.value)

    def submit_read(self, descriptor: int, length: int, offset: int, delay_ns: int) -> None:
        self._buffer = ctypes.create_string_buffer(length)
        self._timeout = (ctypes.c_int64 * 2)(0, delay_ns)
        requests = [
            (IORING_OP_TIMEOUT, IOSQE_IO_HARDLINK, -1, 0, ctypes.addressof(self._timeout), 1),
            (IORING_OP_READ, self._read_flags, descriptor, offset, ctypes.addressof(self._buffer),
             length),
        ]
        for index, request in enumerate(requests):
            struct.pack_into("<BBxxiQQI36x", self._entries, 64 * index, *request)
            struct.pack_into("I", self._rings, self._parameters[16] + 4 * index, index)
        self._request_count += len(requests)
        struct.pack_into("I", self._rings, self._parameters[11], self._request_count)
        assert self._libc.syscall(IO_URING_ENTER, self._ring, len(requests), 0, 0, None, 0) == 2

    def wait_for_data(self) -> bytes:
        head_offset, tail_offset, completions_offset = (self._parameters[i] for i in (20, 21, 25))
        while struct.unpack_from("I", self._rings, tail_offset)[0] < self._request_count:
            os.read(self._event.value, 8)
        offset = completions_offset + 16 * ((self._request_count - 1) % (2 * self.ENTRY_COUNT))
        (result,) = struct.unpack_from("8xi", self._rings, offset)
        struct.pack_into("I", self._rings, head_offset, self._request_count)
        return get_data(self._buffer, result)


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
