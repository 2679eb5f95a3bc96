"""Unpacks one of Debian's kernels, and builds the initramfs that boots it."""

import dataclasses
import lzma
import re
import shutil
import subprocess
import tempfile
from pathlib import Path
from typing import Any

SOURCE_DIRECTORY = Path(__file__).resolve().parent
UNPACK_PACKAGE = SOURCE_DIRECTORY.parents[1] / "scripts" / "unpack-package"
META_PACKAGES = {"6.1": "linux-image-amd64", "6.12": "linux-image-6.12-amd64"}
BOOT_MODULES = ("virtio_pci", "virtio_console", "9pnet_virtio", "9p", "overlay")


@dataclasses.dataclass
class KernelImage:
    directory: Path  # The unpacked packages.

    def get_kernel_path(self) -> Path:
        return next(self.directory.glob("boot/vmlinuz-*"))

    def get_module_directory(self) -> Path:
        return self.directory / "lib" / "modules"

    def get_release(self) -> str:
        return self.get_kernel_path().name.removeprefix("vmlinuz-")


def get_output(*command: object, **options: Any) -> str:
    return str(subprocess.check_output(list(map(str, command)), text=True, **options))


def unpack_kernel(series: str, cache_directory: Path) -> KernelImage:
    """Return the kernel of `series`, which is downloaded unless `cache_directory` has it."""
    directory = cache_directory / series
    if not directory.exists():
        cache_directory.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(dir=cache_directory) as temporary_directory:
            image = KernelImage(Path(temporary_directory) / series)
            # Installing either package would rebuild the host's initramfs.
            get_output(UNPACK_PACKAGE, "busybox-static", image.directory)
            dependencies = get_output("apt-cache", "depends", META_PACKAGES[series])
            package = re.findall(r": (linux-image-\S+)", dependencies)[0]
            get_output(UNPACK_PACKAGE, package, image.directory)
            get_output("/sbin/depmod", "--basedir", image.directory, image.get_release())
            image.directory.rename(directory)
    return KernelImage(directory)


def build_initramfs(image: KernelImage, output_path: Path) -> None:
    commands = get_output(
        "/sbin/modprobe", "--dirname", image.directory, "--set-version", image.get_release(),
        "--show-depends", "--all", *BOOT_MODULES,
    )
    module_paths = dict.fromkeys(re.findall(r"^insmod (.*\.ko(?:\.xz)?)", commands, re.MULTILINE))
    with tempfile.TemporaryDirectory() as temporary_directory, output_path.open("wb") as output:
        root = Path(temporary_directory)
        for name in ("bin", "host", "modules", "new-root", "overlay"):
            (root / name).mkdir()
        shutil.copy(SOURCE_DIRECTORY / "init", root)
        busybox_path = shutil.copy(image.directory / "bin" / "busybox", root)
        for index, path in enumerate(map(Path, module_paths)):  # In the order of loading.
            data = path.read_bytes()
            module = lzma.decompress(data) if path.suffix == ".xz" else data
            (root / "modules" / f"{index:02}.ko").write_bytes(module)
        names = "".join(f"{path.relative_to(root)}\n" for path in sorted(root.rglob("*")))
        subprocess.run(
            [busybox_path, "cpio", "-o", "-H", "newc"],
            input=names.encode(), stdout=output, cwd=root, check=True,
        )
