"""Builds a container image from local files, as an archive for `ctr images import`."""

import hashlib
import io
import json
import subprocess
import tarfile
from pathlib import Path


def add_file(archive: tarfile.TarFile, name: str, content: bytes) -> None:
    header = tarfile.TarInfo(name)
    header.size = len(content)
    header.mode = 0o755
    archive.addfile(header, io.BytesIO(content))


def write_busybox_image(busybox_path: Path, image_names: list[str], archive_path: Path) -> None:
    """The image has only the static `busybox_path`. Its default command sleeps, as a sandbox's."""
    layer = io.BytesIO()
    with tarfile.open(fileobj=layer, mode="w") as archive:
        add_file(archive, "bin/busybox", busybox_path.read_bytes())
        for applet in subprocess.check_output([busybox_path, "--list"], text=True).split():
            if applet != "busybox":
                link = tarfile.TarInfo(f"bin/{applet}")
                link.type, link.linkname = tarfile.SYMTYPE, "busybox"
                archive.addfile(link)
    layer_digest = hashlib.sha256(layer.getvalue()).hexdigest()
    config = {
        "architecture": "amd64",
        "os": "linux",
        "config": {"Cmd": ["/bin/sleep", "inf"], "Env": ["PATH=/usr/sbin:/usr/bin:/bin"]},
        "rootfs": {"type": "layers", "diff_ids": [f"sha256:{layer_digest}"]},
    }
    manifest = [{"Config": "config.json", "RepoTags": image_names, "Layers": ["layer.tar"]}]
    with tarfile.open(archive_path, "w") as archive:
        add_file(archive, "layer.tar", layer.getvalue())
        add_file(archive, "config.json", json.dumps(config).encode())
        add_file(archive, "manifest.json", json.dumps(manifest).encode())
