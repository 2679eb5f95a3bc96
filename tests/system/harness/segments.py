"""Direct access to the segment of a node that a test started."""

import mmap
import os
from pathlib import Path

import psutil

PAGE_SIZE = 4096


def find_segment_path(anchor: psutil.Process) -> Path:
    descriptors = Path(f"/proc/{anchor.pid}/fd").iterdir()
    return next(path for path in descriptors if "ramvol-segment" in os.readlink(path))


def map_segment(anchor: psutil.Process) -> mmap.mmap:
    with find_segment_path(anchor).open("r+b") as file:
        return mmap.mmap(file.fileno(), 0)
