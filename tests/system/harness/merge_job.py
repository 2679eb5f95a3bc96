"""The command of a job with `merge`: python3 -S merge_job.py NAME DIRECTORY

Each job leaves a permanent marker, whose name lists the earlier jobs whose files it has removed.
So the markers of a version determine its whole tree. The command compares the restored tree with
that, prints the result as JSON, makes its changes, and reads its exit code from stdin.
"""

import json
import os
import random
import shutil
import sys
from pathlib import Path

MAX_LIVE_JOB_COUNT = 12
STAMP_OFFSETS, STAMP_SIZE = (0, 100_000), 16


def make_files(name: str) -> dict[str, bytes]:
    """Jobs share the directories in `objects`, so those are created and removed concurrently."""
    generator = random.Random(name)
    paths = [f"objects/{generator.randrange(16)}/{name}-{index}" for index in range(3)]
    paths += [f"trees/{name}/file", f"trees/{name}/directory/file"]
    sizes = [0, 1, 4096, 5000, 70_000, 600_000]
    return {path: generator.randbytes(generator.choice(sizes)) for path in paths}


def read_files(directory: Path) -> dict[str, bytes]:
    def raise_error(error: OSError) -> None:
        raise error

    return {
        os.path.relpath(f"{parent}/{name}", directory): Path(parent, name).read_bytes()
        for top in set(os.listdir(directory)) - {"markers", "stamp"}
        for parent, _, names in os.walk(directory / top, onerror=raise_error)
        for name in names
    }


def read_stamps(path: Path) -> set[str]:
    data = path.read_bytes() if path.exists() else b""
    return {data[offset:offset + STAMP_SIZE].decode().strip() for offset in STAMP_OFFSETS}


def read_version(directory: Path) -> dict[str, list[str]]:
    has_markers = "markers" in os.listdir(directory)
    markers = [name.split("+") for name in os.listdir(directory / "markers")] if has_markers else []
    job_names = [marker[0] for marker in markers]
    live_names = set(job_names) - {name for marker in markers for name in marker[1:]}
    expected = {path: data for name in live_names for path, data in make_files(name).items()}
    actual = read_files(directory)
    return {
        "job_names": job_names,
        "live_names": sorted(live_names),
        "stamps": sorted(read_stamps(directory / "stamp")),
        "wrong_paths": sorted({path for path, _ in expected.items() ^ actual.items()}),
    }


def remove_files(directory: Path, name: str) -> None:
    shutil.rmtree(directory / "trees" / name)
    for path in make_files(name):
        if path.startswith("objects/"):
            (directory / path).unlink()
            if not os.listdir((directory / path).parent):
                (directory / path).parent.rmdir()


def change_version(directory: Path, name: str, live_names: list[str]) -> None:
    removed_count = min(max(len(live_names) - MAX_LIVE_JOB_COUNT, 0), 8)
    removed_names = random.sample(live_names, removed_count)
    for removed_name in removed_names:
        remove_files(directory, removed_name)
    marker_path = "markers/" + "+".join([name, *removed_names])
    for path, data in {**make_files(name), marker_path: b""}.items():
        (directory / path).parent.mkdir(parents=True, exist_ok=True)
        written_path = directory / random.choice([path, f"{path}.tmp", "temporary"])
        written_path.write_bytes(data)
        written_path.rename(directory / path)
    descriptor = os.open(directory / "stamp", os.O_WRONLY | os.O_CREAT)
    for offset in STAMP_OFFSETS:
        os.pwrite(descriptor, name.ljust(STAMP_SIZE).encode(), offset)
    os.close(descriptor)


def main() -> None:
    os.chdir(sys.argv[2])  # After an unmount, a path would name the directory below the mount.
    if os.stat(".").st_dev == os.stat(Path(sys.argv[2]).parent).st_dev:
        sys.exit(f"directory={sys.argv[2]} is not mounted")
    version = read_version(Path("."))
    print(json.dumps(version), flush=True)
    change_version(Path("."), sys.argv[1], version["live_names"])
    sys.exit(int(sys.stdin.readline()))


if __name__ == "__main__":
    main()
