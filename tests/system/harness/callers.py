"""Processes that make system calls with other credentials, confined to one directory by chroot."""

import contextlib
import ctypes
import dataclasses
import errno
import multiprocessing
import os
import struct
import traceback
from collections.abc import Iterator, Mapping
from multiprocessing.connection import Connection
from pathlib import Path

from harness.system_calls import LIBC, SystemCalls, check_result

CAP_CHOWN, CAP_DAC_OVERRIDE, CAP_DAC_READ_SEARCH, CAP_FOWNER, CAP_FSETID = range(5)
CAPABILITY_VERSION = 0x20080522
PR_SET_KEEPCAPS = 8
CLONE_NEWUSER, CLONE_NEWPID = 0x10000000, 0x20000000


@dataclasses.dataclass(frozen=True)
class Credentials:
    uid: int = 0
    gid: int = 0
    groups: tuple[int, ...] = ()
    capabilities: tuple[int, ...] | None = None  # None: all for uid 0, and none for other users.
    real_uid: int | None = None  # access() uses it. None: the same as `uid`.
    id_map: str = ""  # The uid_map and gid_map of a new user namespace, if not empty.
    has_pid_namespace: bool = False


def set_credentials(credentials: Credentials) -> None:
    uid, gid, capabilities = credentials.uid, credentials.gid, credentials.capabilities
    check_result(LIBC.prctl(PR_SET_KEEPCAPS, ctypes.c_ulong(capabilities is not None)))
    os.setgroups(credentials.groups)
    os.setresgid(gid, gid, gid)
    os.setresuid(uid if credentials.real_uid is None else credentials.real_uid, uid, uid)
    if capabilities is not None:
        mask = sum(1 << capability for capability in capabilities)
        header = struct.pack("Ii", CAPABILITY_VERSION, 0)
        check_result(LIBC.capset(header, struct.pack("6I", mask, mask, 0, 0, 0, 0)))


def serve_calls(
    connection: Connection, root: Path, credentials: Credentials, direct_flag: int
) -> None:
    os.chdir(root)
    if credentials.id_map:
        check_result(LIBC.unshare(CLONE_NEWUSER))
    if credentials.has_pid_namespace:
        check_result(LIBC.unshare(CLONE_NEWPID))
        if os.fork() != 0:
            connection.close()
            os.wait()
            return
    connection.send(Path("/proc", os.readlink("/proc/self")))
    connection.recv()  # The parent has written the id maps.
    os.chroot(".")
    set_credentials(credentials)
    os.umask(0)
    system_calls = SystemCalls(direct_flag)
    while True:
        name, arguments = connection.recv()
        try:
            connection.send(("ok", getattr(system_calls, name)(**arguments)))
        except OSError as error:
            connection.send((errno.errorcode[error.errno or 0], None))


@dataclasses.dataclass(frozen=True)
class Caller:
    connection: Connection
    proc_directory: Path

    def run_call(self, name: str, arguments: Mapping[str, object]) -> tuple[str, object]:
        """Run a method of SystemCalls. Return "ok" and its result, or an errno's name and None."""
        self.connection.send((name, arguments))
        outcome, result = self.connection.recv()
        return outcome, result


@contextlib.contextmanager
def start_caller(root: Path, credentials: Credentials, direct_flag: int) -> Iterator[Caller]:
    """Needs root. `direct_flag` is the value that the caller passes for O_DIRECT."""
    connection, child_connection = multiprocessing.Pipe()
    if (pid := os.fork()) == 0:
        try:
            os.closerange(3, child_connection.fileno())
            os.closerange(child_connection.fileno() + 1, os.sysconf("SC_OPEN_MAX"))
            serve_calls(child_connection, root, credentials, direct_flag)
        except EOFError:
            pass
        except BaseException:
            traceback.print_exc()
        finally:
            os._exit(0)
    child_connection.close()
    try:
        proc_directory = connection.recv()
        for name in ("uid_map", "gid_map") if credentials.id_map else ():
            (proc_directory / name).write_text(credentials.id_map)
        connection.send(None)
        yield Caller(connection, proc_directory)
    finally:
        connection.close()
        os.waitpid(pid, 0)
