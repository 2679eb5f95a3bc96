"""The permissions of directories on a reader that is mounted without root."""

import os

import pytest

from harness.files import requires_root
from harness.known_issues import mark_known_issue
from harness.private_mounts import NOBODY, mount_privately, run_python_as_owner
from harness.waiting import repeat_in_background

pytestmark = requires_root

# Prints how many lookups passed "closed". The fstat makes the mount look up the moved directory.
# The callers have the lowest priority on their CPU, so they resume late after a reply.
SEARCH_SOURCE = """
import contextlib, os, sys, time
os.chdir(sys.argv[1])
os.sched_setaffinity(0, {min(os.sched_getaffinity(0))})
moved = None
while moved is None:
    with contextlib.suppress(OSError):
        moved = os.open("moved", os.O_PATH)
deadline = time.monotonic() + 5
for _ in range(8):
    if os.fork() == 0:
        os.nice(19)
        while time.monotonic() < deadline:
            if os.access(f"closed/{name}", os.F_OK):
                os.write(1, b"x")
        os._exit(0)
while time.monotonic() < deadline:
    with contextlib.suppress(OSError):
        os.fstat(moved)
for _ in range(8):
    os.wait()
"""


@pytest.mark.parametrize("name", ["file", pytest.param("moved", marks=mark_known_issue(
    "without root, a reader's user can briefly reach a cached subdirectory of a forbidden one",
    failure="assert len("
))])
def test_directory_without_search_permission_is_never_searched(cluster, writer, name):
    def move_directory():
        os.rename(writer.path / "moved", writer.path / "closed/moved")
        os.rename(writer.path / "closed/moved", writer.path / "moved")

    (writer.path / "closed").mkdir(mode=0o700)
    (writer.path / "closed/file").touch()
    (writer.path / "moved").mkdir()
    with (
        mount_privately(cluster, NOBODY, "--read-only") as reader,
        repeat_in_background(move_directory, interval=0),
    ):
        assert len(run_python_as_owner(reader, f"name = {name!r}" + SEARCH_SOURCE)) == 0


OVERLAY_SOURCE = """
import os, subprocess, sys
script = '''mount -t tmpfs none container; cd container; mkdir upper work merged
mount -t overlay -o userxattr,lowerdir=../mount,upperdir=upper,workdir=work overlay merged
chmod 755 merged/directory; setpriv --bounding-set=-all --inh-caps=-all cat merged/directory/file'''
subprocess.run(["unshare", "-rm", "sh", "-ec", script], cwd=os.path.dirname(sys.argv[1]))
"""


def test_overlayfs_without_root_searches_with_the_capabilities_of_its_mounter(cluster, writer):
    (writer.path / "directory").mkdir(mode=0o600)
    (writer.path / "directory/file").write_text("data")
    for name in (".", "directory", "directory/file"):
        os.chown(writer.path / name, NOBODY, NOBODY)
    with mount_privately(cluster, NOBODY, "--read-only") as reader:
        assert run_python_as_owner(reader, OVERLAY_SOURCE) == b"data"
