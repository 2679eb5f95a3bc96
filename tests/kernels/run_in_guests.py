#!/usr/bin/python3
"""Runs a command as root in QEMU guests with each of Debian 12's kernels, in parallel.

A guest sees the host's files and working directory, keeps its changes in RAM, and has no network
device. Exits with 1 if the command fails, times out or triggers a kernel warning in any guest.
"""

import argparse
import dataclasses
import os
import re
import shlex
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from kernel_image import (
    META_PACKAGES, SOURCE_DIRECTORY, KernelImage, build_initramfs, prepare_kernel
)

# tests/system/harness/guest.py reads the parameters ramvol.*.
KERNEL_COMMAND_LINE = "console=ttyS0 panic=-1 mitigations=off ramvol.guest"
# Any failed FUSE_WRITE to a mapped page causes the excepted warning. See
# journal/design/kernel-guests.md.
KERNEL_FAILURE_PATTERN = (
    r"\] (BUG: |Oops|WARNING: (?!.*__folio_mark_dirty).*\+0x|kernel BUG|Kernel panic).*"
)


@dataclasses.dataclass
class Guest:
    series: str
    image: KernelImage
    index: int
    count: int  # Of the guests with this kernel.


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--build", type=Path, default=SOURCE_DIRECTORY.parents[1] / "build",
        help="build directory: holds the kernels and is the default of RAMVOL_BUILD_DIRECTORY",
    )
    parser.add_argument(
        "--kernel", action="append", choices=[*META_PACKAGES, "latest"],
        help="repeatable; default: 6.1 and 6.12. latest is compiled from Debian's newest source",
    )
    parser.add_argument(
        "--cgroup-version", choices=("1", "2"), default="2",
        help="of the memory controller at /sys/fs/cgroup; 6.12 lacks version 1",
    )
    parser.add_argument(
        "--guests", type=int, default=1,
        help="in total, and at least one for each kernel; those of a kernel divide pytest's tests",
    )
    # With several emulated CPUs, QEMU 7.2 can panic a kernel that patches its own code, and takes
    # more CPU time for the same work (journal/design/kernel-guests.md).
    parser.add_argument(
        "--cpus", type=int, default=2 if can_use_kvm() else 1, help="of each guest"
    )
    parser.add_argument("--memory", default="8G")
    parser.add_argument("--timeout", type=int, default=7200, help="in seconds")
    parser.add_argument("command", nargs=argparse.REMAINDER)
    arguments = parser.parse_args()
    if not arguments.command:
        parser.error("a command is required")
    return arguments


def can_use_kvm() -> bool:
    # Without these CPU flags /dev/kvm may still exist (PVM), but it cannot boot a stock kernel.
    has_virtualization = re.search(r"\b(vmx|svm)\b", Path("/proc/cpuinfo").read_text())
    return bool(has_virtualization) and os.access("/dev/kvm", os.R_OK | os.W_OK)


def get_tsc_parameter() -> str:
    """An emulated CPU has the TSC of an x86 host, whose `bogomips` is twice its rate in MHz.

    A guest that is preempted while it measures that rate can get a clock that is 13 times too fast.
    """
    match = re.search(r"^bogomips\s*: (\S+)", Path("/proc/cpuinfo").read_text(), re.MULTILINE)
    return f"tsc_early_khz={float(match[1]) * 500:.0f}" if match else ""


def get_cpu_options() -> list[str]:
    if can_use_kvm():
        return ["-accel", "kvm", "-cpu", "host", "-append", KERNEL_COMMAND_LINE]
    # Without AVX, which QEMU emulates slowly. With randomized addresses, it would translate the
    # code of each new process again.
    command_line = f"{KERNEL_COMMAND_LINE} norandmaps init_on_alloc=0 tsc=reliable ramvol.emulated"
    return ["-accel", "tcg", "-cpu", "Westmere", "-append", f"{command_line} {get_tsc_parameter()}"]


def write_parameters(path: Path, guest: Guest, arguments: argparse.Namespace) -> None:
    environment = {
        "HOME": "/var/tmp",
        "TMPDIR": "/var/tmp",
        "LANG": "C.UTF-8",
        "RAMVOL_BUILD_DIRECTORY": str(arguments.build.resolve()),
        "RAMVOL_GUEST_INDEX": str(guest.index),
        "RAMVOL_GUEST_COUNT": str(guest.count),
        **{name: value for name, value in os.environ.items() if name.startswith("RAMVOL_")},
    }
    assignments = [f"{name}={value}" for name, value in environment.items()]
    parameters = {
        "MODULE_DIRECTORY": str(guest.image.get_module_directory()),
        "CGROUP_VERSION": arguments.cgroup_version,
        "COMMAND": shlex.join(["env", f"--chdir={Path.cwd()}", *assignments, *arguments.command]),
    }
    path.write_text("".join(f"{name}={shlex.quote(text)}\n" for name, text in parameters.items()))


def run_guest(guest: Guest, arguments: argparse.Namespace) -> bool:
    """Return whether the command succeeded. If not, the guest's /run/shared is kept."""
    name = f"{guest.series}-{guest.index}" if guest.count > 1 else guest.series
    directory = Path(tempfile.mkdtemp(prefix=f"ramvol-guest-{name}-"))
    build_initramfs(guest.image, directory / "initramfs")
    shutil.copy(SOURCE_DIRECTORY / "start", directory)
    write_parameters(directory / "parameters", guest, arguments)
    share_options = "security_model=none,multidevs=remap"
    command = [
        "timeout", "--foreground", str(arguments.timeout), "qemu-system-x86_64",
        *get_cpu_options(), "-smp", str(arguments.cpus), "-m", arguments.memory,
        "-nodefaults", "-display", "none", "-nic", "none", "-no-reboot",
        "-kernel", str(guest.image.get_kernel_path()), "-initrd", "initramfs",
        "-serial", "file:console.log",
        "-virtfs", f"local,path=/,mount_tag=host,readonly=on,{share_options}",
        "-virtfs", f"local,path=.,mount_tag=shared,{share_options}",
        "-chardev", "file,id=output,path=/dev/stdout", "-device", "virtio-serial",
        "-device", "virtserialport,chardev=output", "-device", "virtio-rng",
    ]
    with subprocess.Popen(
        command, cwd=directory, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, errors="replace"
    ) as qemu:
        assert qemu.stdout
        for line in qemu.stdout:
            print(f"[{name}] {line.rstrip()}\n", end="", flush=True)

    if failure := find_failure(directory, qemu.returncode):
        print(f"[{name}] FAILED: {failure}; the kernel's log is {directory}/console.log")
        return False
    shutil.rmtree(directory)
    return True


def find_failure(directory: Path, qemu_exit_code: int) -> str | None:
    if qemu_exit_code != 0:
        return "timed out" if qemu_exit_code == 124 else f"QEMU exited with code {qemu_exit_code}"
    console_log = (directory / "console.log").read_text(errors="replace")
    if match := re.search(KERNEL_FAILURE_PATTERN, console_log):
        return f"the kernel reported {match[0][2:].strip()!r}"
    exit_code = int((directory / "exit-code").read_text())
    return f"the command exited with code {exit_code}" if exit_code != 0 else None


def main() -> int:
    arguments = parse_arguments()
    series_list = arguments.kernel or list(META_PACKAGES)
    count = max(arguments.guests // len(series_list), 1)
    kernel_directory = arguments.build.resolve() / "kernels"
    with ThreadPoolExecutor(count * len(series_list)) as executor:
        images = executor.map(lambda series: prepare_kernel(series, kernel_directory), series_list)
        guests = [
            Guest(series, image, index, count)
            for series, image in zip(series_list, images)
            for index in range(count)
        ]
        results = list(executor.map(lambda guest: run_guest(guest, arguments), guests))
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
