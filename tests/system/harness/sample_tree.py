"""A tree with every kind of file, and an exact description of any tree.

`python3 sample_tree.py create|describe DIRECTORY` runs one function, for example inside a job.
"""

import errno
import hashlib
import json
import os
import random
import stat
import sys
from pathlib import Path

PAGE_BYTES = 4096


def write_sparse_file(path: Path, size: int, offsets: list[int]) -> None:
    with path.open("wb") as file:
        file.truncate(size)
        for offset in offsets:
            file.seek(offset)
            file.write(b"data at %d" % offset)


def create_sample_tree(root: Path) -> None:
    """Without root it has no devices, other owners or unreadable modes."""
    generator = random.Random(1)
    long_directory = root.joinpath(*["d" * 200] * 4)
    long_directory.mkdir(parents=True)
    for size in (0, 1, PAGE_BYTES, PAGE_BYTES + 1, 300_000, (3 << 20) + 5):
        (long_directory / f"size-{size}").write_bytes(generator.randbytes(size))
    for name in ("n" * 255, "with space\nand newline", "e\u0301", "\u00e9", os.fsdecode(b"\xff")):
        (root / name).write_bytes(os.fsencode(name))
    write_sparse_file(root / "sparse", 1 << 30, [5 * PAGE_BYTES, 1 << 20, 1 << 29])
    write_sparse_file(root / "hole", 10_000, [])
    os.link(long_directory / "size-300000", root / "hard-link")
    os.symlink("/etc", root / "absolute-link")
    os.symlink("t/" * 2047 + "t", root / "long-link")
    os.link(root / "absolute-link", root / "linked-link", follow_symlinks=False)
    os.mkfifo(root / "fifo")
    (root / "empty").mkdir(mode=0o1777)
    os.setxattr(root / "empty", "user.empty", b"")
    os.setxattr(root / "hard-link", "user.binary", bytes(range(256)))
    os.setxattr(root / "sparse", b"user.a=b c%41%25\n\xff", b"value")
    if os.geteuid() == 0:
        os.mknod(root / "device", stat.S_IFCHR | 0o600, os.makedev(300, 70_000))
        os.setxattr(root / "absolute-link", "trusted.link", b"value", follow_symlinks=False)
        os.chown(root / "sparse", 3_000_000, 2002)
        os.chmod(root / "sparse", 0o6751)
        os.chmod(root / "hard-link", 0)
        os.chmod(long_directory, 0)
    for index, path in enumerate([*sorted(root.rglob("*")), root]):
        os.utime(path, ns=(index, 1_700_000_000_123_456_789 + index), follow_symlinks=False)
    os.utime(root / "hole", ns=(0, -1))
    os.utime(root / "fifo", ns=(0, -1_250_000_000))


def describe_data(path: Path) -> list[tuple[int, str]]:
    """Return the offset and the digest of each part of the file that is not a hole."""
    parts = []
    with path.open("rb", buffering=0) as file:
        end = 0
        try:
            while True:
                offset = file.seek(end, os.SEEK_DATA)
                end = file.seek(offset, os.SEEK_HOLE)
                data = os.pread(file.fileno(), end - offset, offset)
                parts.append((offset, hashlib.sha256(data).hexdigest()))
        except OSError as error:
            assert error.errno == errno.ENXIO
    return parts


def describe_exact_tree(root: Path) -> dict[str, str]:
    """Map each path to all that an import keeps, except for the access and change times."""
    descriptions = {}
    first_paths: dict[int, str] = {}
    for path in [root, *sorted(root.rglob("*"))]:
        name, status = str(path.relative_to(root)), path.lstat()
        contents: object = None
        if stat.S_ISREG(status.st_mode):
            contents = status.st_size, describe_data(path)
        elif stat.S_ISLNK(status.st_mode):
            contents = os.readlink(path)
        attributes = [(attribute, os.getxattr(path, attribute, follow_symlinks=False))
                      for attribute in sorted(os.listxattr(path, follow_symlinks=False))]
        descriptions[name] = repr((
            stat.filemode(status.st_mode), status.st_uid, status.st_gid, status.st_nlink,
            status.st_rdev, status.st_mtime_ns, first_paths.setdefault(status.st_ino, name),
            attributes, contents,
        ))
    return descriptions


if __name__ == "__main__":
    if sys.argv[1] == "create":
        create_sample_tree(Path(sys.argv[2]))
    print(json.dumps(describe_exact_tree(Path(sys.argv[2]))))
