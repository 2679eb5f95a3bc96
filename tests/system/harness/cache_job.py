"""The command of one recorded `ramvol run --cache`. See "Caches" in docs/history-checker.md.

    python3 -S cache_job.py DIRECTORY RECORD_PATH NAME MAX_FILE_SIZE CHANGE_COUNT SECONDS EXIT_CODE

A version holds a manifest, from which its whole tree can be computed. So a job changes inherited
files that it has not read, and still knows what they must contain. This program starts for each
job, so it imports nothing of the harness.
"""

import contextlib
import ctypes
import hashlib
import json
import mmap
import os
import random
import sys
import time

MANIFEST_NAME = "manifest.json"
DIRECTORY_NAMES = "ab"
MAX_EDIT_COUNT = 12  # Of one file. It is then replaced.
PAGE_SIZE = 4096
IO_ERROR_EXIT_CODE = 74
MISMATCH_EXIT_CODE = 75
PUNCH_HOLE_FLAGS = 3  # FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE
RENAME_EXCHANGE = 2
AT_FDCWD = -100
LIBC = ctypes.CDLL(None, use_errno=True)


def append_fields(path: "str | os.PathLike[str]", name: str, **fields: object) -> None:
    """Add fields to the record `name`. Each line is one write, so processes can share the file.

    SIGKILL can cut a write short, so the next one starts its own line.
    """
    with open(path, "ab", buffering=0) as file:
        file.write(b"\n" + json.dumps({"name": name, **fields}).encode())


def read_clock() -> int:
    return time.clock_gettime_ns(time.CLOCK_BOOTTIME)


def check_call(result: int) -> None:
    if result != 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def generate_bytes(seed: int, length: int) -> bytes:
    """A seed of 0 gives zeros. The period of the others is no multiple of PAGE_SIZE."""
    period = random.Random(seed).randbytes(min(length, 65521)) if seed else bytes(65521)
    return (period * (length // 65521 + 1))[:length]


class MismatchError(Exception):
    """The mount has returned something other than the manifest says."""


class FileModel:
    def __init__(self, edits: list[list[int]], mode: int, attributes: dict[str, str]) -> None:
        self.edits = edits  # [offset, length, seed] is a write, and [size] a truncation.
        self.mode = mode
        self.attributes = attributes

    def compute_content(self) -> bytearray:
        content = bytearray()
        for offset, *write in self.edits:
            content += bytes(max(0, offset - len(content)))
            if write:
                length, seed = write
                content[offset:offset + length] = generate_bytes(seed, length)
            else:
                del content[offset:]
        return content

    def compute_size(self) -> int:
        size = 0
        for offset, *write in self.edits:
            size = max(size, offset + write[0]) if write else offset
        return size


class Tree:
    """The working directory and its model. Each change_ method changes both."""

    def __init__(self, max_file_size: int) -> None:
        self.version: str | None = None
        self.digest: str | None = None
        self._max_file_size = max_file_size
        self._files: dict[str, FileModel] = {}

    def load_manifest(self) -> None:
        if not os.listdir():
            return
        with open(MANIFEST_NAME, "rb") as file:
            text = file.read()
        manifest = json.loads(text)
        self.version, self.digest = manifest["version"], hashlib.sha256(text).hexdigest()
        self._files = {path: FileModel(**fields) for path, fields in manifest["files"].items()}

    def store_manifest(self, version: str) -> None:
        files = {path: vars(model) for path, model in self._files.items()}
        text = json.dumps({"version": version, "files": files}).encode()
        with open(MANIFEST_NAME, "wb") as file:
            file.write(text)
        self.version, self.digest = version, hashlib.sha256(text).hexdigest()

    def verify_tree(self, file_share: float) -> None:
        paths = {f"{name}/{child}" for name in os.listdir() if name != MANIFEST_NAME
                 for child in os.listdir(name)}
        if paths != set(self._files):
            raise MismatchError(f"paths={sorted(paths)}, expected {sorted(self._files)}")
        for path in sorted(paths):
            if random.random() < file_share:
                self._verify_file(path, self._files[path])

    def _verify_file(self, path: str, model: FileModel) -> None:
        with open(path, "rb") as file:
            status = os.fstat(file.fileno())
            if status.st_size > 0 and random.random() < 0.3:
                with mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
                    content = mapping[:]
            else:
                content = file.read()
        attributes = {name: os.getxattr(path, name).decode() for name in os.listxattr(path)}
        expected = model.compute_content()
        found_metadata = (len(content), status.st_size, status.st_mode & 0o777, attributes)
        expected_metadata = (len(expected), len(expected), model.mode, model.attributes)
        if found_metadata != expected_metadata:
            raise MismatchError(f"{path=} has {found_metadata}, expected {expected_metadata}")
        if content != expected:
            offset = next(index for index, byte in enumerate(content) if byte != expected[index])
            raise MismatchError(
                f"{path=} has {content[offset:offset + 16].hex()} at {offset=}, expected "
                f"{expected[offset:offset + 16].hex()}; edits={model.edits}"
            )

    def apply_random_change(self) -> None:
        path = self._draw_path()
        model = self._files.get(path)
        if model is None or model.compute_size() == 0 or len(model.edits) >= MAX_EDIT_COUNT:
            self._replace_file(path)
            return
        name = random.choice([name for name in vars(Tree) if name.startswith("change_")])
        getattr(self, name)(path, model)

    def _draw_path(self) -> str:
        """Some files change rarely, so that their pages come from old layers."""
        return f"{random.choice(DIRECTORY_NAMES)}/{int(random.triangular(0, 8, 0))}"

    def _draw_length(self) -> int:
        return random.choice([random.randint(1, 100), PAGE_SIZE, random.randint(1, 5 * PAGE_SIZE)])

    def _draw_offset(self, limit: int) -> int:
        offset = random.randrange(limit)
        return random.choice([offset, offset, offset - offset % PAGE_SIZE])

    def _replace_file(self, path: str) -> None:
        for name in DIRECTORY_NAMES:
            # os.makedirs raises FileExistsError if the mount is killed before its `stat`.
            with contextlib.suppress(FileExistsError):
                os.mkdir(name)
            os.stat(f"{name}/")  # Raises NotADirectoryError for a file.
        size = random.randint(1, random.choice([self._max_file_size, 10 * PAGE_SIZE]))
        seed = random.getrandbits(32) + 1
        with open("temporary", "xb") as file:
            file.write(generate_bytes(seed, size))
            os.fchmod(file.fileno(), 0o644)
        os.rename("temporary", path)
        self._files[path] = FileModel([[0, size, seed]], 0o644, {})

    def change_range(self, path: str, model: FileModel) -> None:
        offset, length = self._draw_offset(model.compute_size() + PAGE_SIZE), self._draw_length()
        seed = random.getrandbits(32) + 1
        with open(os.open(path, os.O_WRONLY), "wb") as file:
            file.seek(offset)
            file.write(generate_bytes(seed, length))
        model.edits.append([offset, length, seed])

    def change_mapped_range(self, path: str, model: FileModel) -> None:
        offset, seed = self._draw_offset(model.compute_size()), random.getrandbits(32) + 1
        length = min(self._draw_length(), model.compute_size() - offset)
        with open(path, "r+b") as file:
            mapping = mmap.mmap(file.fileno(), 0)
        with mapping:
            mapping[offset:offset + length] = generate_bytes(seed, length)
        model.edits.append([offset, length, seed])

    def change_range_to_hole(self, path: str, model: FileModel) -> None:
        offset = self._draw_offset(model.compute_size())
        length = min(self._draw_length(), model.compute_size() - offset)
        with open(os.open(path, os.O_WRONLY), "wb") as file:
            extent = ctypes.c_long(offset), ctypes.c_long(length)
            check_call(LIBC.fallocate(file.fileno(), PUNCH_HOLE_FLAGS, *extent))
        model.edits.append([offset, length, 0])

    def change_size(self, path: str, model: FileModel) -> None:
        """After a truncation, an extension must not bring the inherited bytes back."""
        old_size = model.compute_size()
        for size in [self._draw_offset(old_size + PAGE_SIZE), old_size][:random.randint(1, 2)]:
            os.truncate(path, size)
            model.edits.append([size])

    def change_name(self, path: str, model: FileModel) -> None:
        new_path = self._draw_path()
        os.rename(path, new_path)
        self._files[new_path] = self._files.pop(path)

    def change_metadata(self, path: str, model: FileModel) -> None:
        name = random.choice(["user.first", "user.second", "mode"])
        if name == "mode":
            model.mode = 0o600 | random.getrandbits(9)
            os.chmod(path, model.mode)
        elif name in model.attributes and random.random() < 0.5:
            os.removexattr(path, name)
            del model.attributes[name]
        else:
            model.attributes[name] = random.randbytes(random.randrange(40)).hex()
            os.setxattr(path, name, model.attributes[name].encode())

    def change_directory_entries(self, path: str, model: FileModel) -> None:
        if random.random() < 0.5:
            os.unlink(path)
            del self._files[path]
            return
        first, second = (name.encode() for name in DIRECTORY_NAMES)
        check_call(LIBC.renameat2(AT_FDCWD, first, AT_FDCWD, second, RENAME_EXCHANGE))
        exchange = str.maketrans(DIRECTORY_NAMES, DIRECTORY_NAMES[::-1])
        self._files = {name.translate(exchange): file for name, file in self._files.items()}


def run_job(record_path: str, name: str, tree: Tree, change_count: int, seconds: float) -> None:
    tree.load_manifest()
    append_fields(record_path, name, restored_version=tree.version, restored_digest=tree.digest)
    tree.verify_tree(random.choice([0, 0, 0.3, 1]) if change_count else 0)
    for _ in range(change_count):
        time.sleep(seconds / change_count)
        tree.apply_random_change()
    if change_count:
        tree.store_manifest(name)
        append_fields(record_path, name, digest=tree.digest)
    else:
        time.sleep(seconds)
    tree.verify_tree(random.choice([0, 0.3, 1]) if change_count else 1)


def main() -> int:
    directory, record_path, name, max_file_size, change_count, seconds, exit_code = sys.argv[1:]
    append_fields(record_path, name, command_start_time=read_clock())
    print("started", flush=True)
    try:
        os.chdir(directory)
        run_job(record_path, name, Tree(int(max_file_size)), int(change_count), float(seconds))
    except (MismatchError, ValueError, FileNotFoundError, FileExistsError, NotADirectoryError,
            IsADirectoryError) as error:
        append_fields(record_path, name, mismatch=repr(error)[:1000])
        return MISMATCH_EXIT_CODE
    except OSError as error:
        append_fields(record_path, name, io_error=repr(error))
        return IO_ERROR_EXIT_CODE
    append_fields(record_path, name, command_end_time=read_clock(), command_code=int(exit_code))
    print("ended", flush=True)
    return int(exit_code)


if __name__ == "__main__":
    sys.exit(main())
