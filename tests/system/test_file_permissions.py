"""The kernel checks the permissions of a writable mount, exactly as those of a local directory."""

import errno
import os
import socket
import stat

import pytest

from harness.files import assert_errno, requires_root, switch_user
from harness.programs import run_command

pytestmark = requires_root

AS_USER = ("setpriv", "--reuid=1000", "--regid=1000")


@pytest.fixture
def directory(writer, monkeypatch):
    """The mount, which is also the working directory, since other users cannot reach its path."""
    writer.path.chmod(0o755)
    monkeypatch.chdir(writer.path)
    yield writer.path
    monkeypatch.undo()


def test_modes_of_fifos_sockets_and_searched_directories_apply(directory):
    directory.chmod(0o777)
    os.mkfifo("fifo", 0o600)
    os.mkdir("closed", 0o700)
    (directory / "file").touch()
    with socket.socket(socket.AF_UNIX) as server, socket.socket(socket.AF_UNIX) as client:
        server.bind("socket")
        server.listen()
        os.chmod("socket", 0o600)
        for call in (
            lambda: os.close(os.open("fifo", os.O_RDONLY | os.O_NONBLOCK)),
            lambda: client.connect("socket"),
            lambda: os.stat("closed/."),
            lambda: os.unlink("closed/../file"),
        ):
            with switch_user(1001, 1001), assert_errno(errno.EACCES):
                call()
            call()


def test_capabilities_namespaces_and_groups_apply(directory):
    (directory / "file").touch(0o640)
    os.chown("file", 3000, 4000)
    capability = ("--inh-caps=+dac_read_search", "--ambient-caps=+dac_read_search")
    for prefix, is_allowed in (
        ((*AS_USER, "--clear-groups"), False),
        ((*AS_USER, "--clear-groups", *capability), True),
        (("setpriv", "--bounding-set=-all", "--inh-caps=-all", "--clear-groups"), False),
        (("unshare", "--map-root-user"), False),
        (("unshare", "--pid", "--fork", *AS_USER, "--groups=4000"), True),
    ):
        result = run_command(*prefix, "cat", "file", check=False)
        assert (result.returncode == 0, b"denied" in result.stderr) == (is_allowed, not is_allowed)


def test_setuid_and_setgid_bits_are_cleared(directory):
    without_fsetid = ("setpriv", "--bounding-set=-fsetid", "--inh-caps=-fsetid")
    with_fsetid = (*AS_USER, "--clear-groups", "--inh-caps=+fsetid", "--ambient-caps=+fsetid")
    (directory / "file").touch()
    for script in ("echo >> file", ": > file", "truncate -s 1 file"):
        for prefix, expected_mode in ((without_fsetid, 0o777), (with_fsetid, 0o6777)):
            os.chmod("file", 0o6777)
            run_command(*prefix, "sh", "-c", script)
            assert stat.S_IMODE(os.stat("file").st_mode) == expected_mode, (script, prefix)
    os.chown("file", -1, -1)
    assert stat.S_IMODE(os.stat("file").st_mode) == 0o777
