"""Unpacks or compiles one of Debian's kernels, and builds the initramfs that boots it."""

import dataclasses
import lzma
import os
import re
import shutil
import subprocess
import tempfile
from pathlib import Path
from typing import Any

SOURCE_DIRECTORY = Path(__file__).resolve().parent
UNPACK_PACKAGE = SOURCE_DIRECTORY.parents[1] / "scripts" / "unpack-package"
META_PACKAGES = {"6.1": "linux-image-amd64", "6.12": "linux-image-6.12-amd64"}
BOOT_MODULES = ("virtio_pci", "virtio_console", "9pnet_virtio", "9p", "overlay", "fuse")
BACKPORTS_SOURCE = "deb http://deb.debian.org/debian trixie-backports main\n"


@dataclasses.dataclass
class KernelImage:
    directory: Path  # The unpacked packages.

    def get_kernel_path(self) -> Path:
        return next(self.directory.glob("boot/vmlinuz*"))

    def get_module_directory(self) -> Path:
        return self.directory / "lib" / "modules"

    def get_boot_module_directory(self) -> Path:
        return self.directory / "boot" / "modules"


def get_output(*command: object, **options: Any) -> str:
    return str(subprocess.check_output(list(map(str, command)), text=True, **options))


def install_package_kernel(series: str, image: KernelImage) -> None:
    dependencies = get_output("apt-cache", "depends", META_PACKAGES[series])
    get_output(UNPACK_PACKAGE, re.findall(r": (linux-image-\S+)", dependencies)[0], image.directory)
    release = image.get_kernel_path().name.removeprefix("vmlinuz-")
    get_output("/sbin/depmod", "--basedir", image.directory, release)
    commands = get_output(
        "/sbin/modprobe", "--dirname", image.directory, "--set-version", release,
        "--show-depends", "--all", *BOOT_MODULES,
    )
    module_paths = dict.fromkeys(re.findall(r"^insmod (.*\.ko(?:\.xz)?)", commands, re.MULTILINE))
    for index, path in enumerate(map(Path, module_paths)):  # In the order of loading.
        module = lzma.decompress(path.read_bytes()) if path.suffix == ".xz" else path.read_bytes()
        (image.get_boot_module_directory() / f"{index:02}.ko").write_bytes(module)


def compile_latest_kernel(image: KernelImage, work_directory: Path) -> None:
    """Debian's images of Linux 6.12 and later lack version 1 of the memory controller."""
    (work_directory / "sources.list").write_text(BACKPORTS_SOURCE)
    (work_directory / "lists" / "partial").mkdir(parents=True)
    apt_options = (
        f"-oDir::Etc::SourceList={work_directory}/sources.list", f"-oDir::Cache={work_directory}",
        f"-oDir::State::Lists={work_directory}/lists", "-oDir::Etc::SourceParts=/dev/null", "-qq",
    )
    get_output("apt-get", *apt_options, "update")
    dependencies = get_output("apt-cache", *apt_options, "depends", "linux-source")
    package = re.findall(r": (linux-source-\S+)", dependencies)[0]
    get_output("apt-get", *apt_options, "download", package, cwd=work_directory)
    get_output("dpkg-deb", "--extract", *work_directory.glob("*.deb"), work_directory)
    get_output("tar", "-xf", f"usr/src/{package}.tar.xz", cwd=work_directory)
    print(f"Compiling {package}, which takes 15 minutes of CPU time", flush=True)
    # Without the variables of an outer make.
    make = ("env", "-i", "PATH=/usr/bin", "make", "-s", "-C", work_directory / package)
    get_output(*make, "allnoconfig", f"KCONFIG_ALLCONFIG={SOURCE_DIRECTORY}/kernel.config")
    get_output(*make, f"-j{len(os.sched_getaffinity(0))}", "bzImage")
    kernel_path = work_directory / package / "arch" / "x86" / "boot" / "bzImage"
    shutil.copy(kernel_path, image.directory / "boot" / "vmlinuz")


def prepare_kernel(series: str, cache_directory: Path) -> KernelImage:
    """Return the kernel of `series`, which is downloaded unless `cache_directory` has it."""
    directory = cache_directory / series
    if not directory.exists():
        cache_directory.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(dir=cache_directory) as work_directory:
            image = KernelImage(Path(work_directory) / series)
            image.get_module_directory().mkdir(parents=True)
            image.get_boot_module_directory().mkdir(parents=True)
            # Installing this package or a kernel would rebuild the host's initramfs.
            get_output(UNPACK_PACKAGE, "busybox-static", image.directory)
            if series in META_PACKAGES:
                install_package_kernel(series, image)
            else:
                compile_latest_kernel(image, Path(work_directory))
            image.directory.rename(directory)
    return KernelImage(directory)


def build_initramfs(image: KernelImage, output_path: Path) -> None:
    with tempfile.TemporaryDirectory() as temporary_directory, output_path.open("wb") as output:
        root = Path(temporary_directory)
        for name in ("bin", "host", "new-root", "overlay"):
            (root / name).mkdir()
        shutil.copy(SOURCE_DIRECTORY / "init", root)
        shutil.copytree(image.get_boot_module_directory(), root / "modules")
        # The copy cannot run while a child of another thread still has it open for writing.
        busybox_path = image.directory / "bin" / "busybox"
        shutil.copy(busybox_path, root)
        names = "".join(f"{path.relative_to(root)}\n" for path in sorted(root.rglob("*")))
        subprocess.run(
            [busybox_path, "cpio", "-o", "-H", "newc"],
            input=names.encode(), stdout=output, cwd=root, check=True,
        )
