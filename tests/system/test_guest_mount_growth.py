"""A mount that outgrows its memory reserve while its job fills their cgroup with dirty pages.

The fault needs `--kernel latest`.
"""

import sys

import pytest

from harness.guest import requires_guest
from harness.known_issues import mark_known_issue
from test_guest_memory_cgroup import (  # noqa: F401
    FILE_BYTES, abort_mounts, cluster, limited_cluster
)

pytestmark = requires_guest

# The links take 36 MiB of the mount's heap. The early ones precede the dirty pages.
JOB = f"""
import mmap, os, sys
os.chdir(sys.argv[1])
early_link_count, burst_link_count = map(int, sys.argv[2:])
descriptor = os.open("file", os.O_RDWR | os.O_CREAT)
os.ftruncate(descriptor, {FILE_BYTES})
for index in range(early_link_count):
    os.symlink("x" * 4000, f"early-{{index}}")
with mmap.mmap(descriptor, 0) as mapping:
    for offset in range(0, {FILE_BYTES}, 4096):
        mapping[offset] = 1
        if offset % 49152 == 0:
            os.symlink("x" * 4000, f"late-{{offset}}")
        for index in range(burst_link_count if offset == 44 << 20 else 0):
            os.symlink("x" * 4000, f"burst-{{index}}")
os.close(descriptor)
"""
# Its memory and links fit the limit, but not beside a whole reserve. A refill follows the sleep.
LARGE_JOB = """
import os, sys, time
os.chdir(sys.argv[1])
os.open("file", getattr(os, sys.argv[2]) | os.O_CREAT)
memory = b"x" * (44 << 20)
for index in range(4500):
    os.symlink("x" * 4000, str(index))
time.sleep(1.1)
os.mkdir("last")
"""
READ_ONLY_SYSFS = [
    "unshare", "--mount", "sh", "-c", 'mount -o remount,bind,ro /sys && exec "$@"', "sh"
]


@pytest.mark.timeout(600)
@pytest.mark.parametrize("prefix, link_counts", [
    pytest.param([], (6500, 0), id="root"),
    pytest.param(READ_ONLY_SYSFS, (6500, 0), id="read-only-sysfs"),
    pytest.param([], (0, 6500), id="root-burst"),
    pytest.param(READ_ONLY_SYSFS, (0, 6500), id="read-only-sysfs-burst", marks=mark_known_issue(
        "without root and a writable /sys, a mount in a full memory cgroup can block or be killed",
        failure="process.wait(timeout=400)"
    )),
])
def test_job_survives_the_growth_of_its_mount(limited_cluster, prefix, link_counts):  # noqa: F811
    directory = limited_cluster.make_path("job")
    limited_cluster.command_prefix += prefix
    process, log_path = limited_cluster.spawn(
        "run", "--async", "--volume", f"v:{directory}", "--", sys.executable, "-c", JOB, directory,
        *link_counts,
    )
    try:
        assert process.wait(timeout=400) == 0, log_path.read_text()
    finally:
        abort_mounts(directory)


@pytest.mark.timeout(600)
@pytest.mark.parametrize("open_flags", ["O_RDONLY", "O_RDWR"])
def test_refill_of_the_reserve_stays_within_the_limit(limited_cluster, open_flags):  # noqa: F811
    directory = limited_cluster.make_path("job")
    limited_cluster.run(
        "run", "--volume", f"v:{directory}", "--", sys.executable, "-c", LARGE_JOB, directory,
        open_flags, timeout=400,
    )


@mark_known_issue("a mount's reserve can leave too little of the memory limit for its job",
                  failure="limited_cluster.run(")
def test_job_may_use_the_memory_of_an_unused_reserve(limited_cluster):  # noqa: F811
    volume = f"v:{limited_cluster.make_path('job')}"
    limited_cluster.run("run", "--volume", volume, "--", sys.executable, "-c", "b'x' * (68 << 20)")
