"""Draws random methods of SystemCalls, and arguments that mostly name existing files."""

import fcntl
import inspect
import mmap
import os
import random
import stat
from collections.abc import Callable, Sequence
from pathlib import Path

from harness.files import get_kernel_version
from harness.system_calls import (
    DESCRIPTOR_COUNT, MAPPING_COUNT, MAX_EXPLICIT_TIME_NS, Location, SystemCalls
)

UIDS = (0, 1001, 1002, 3000)
GIDS = (0, 1001, 1002, 3000)
NAMES = "abcde"
UTIME_NOW, UTIME_OMIT = (1 << 30) - 1, (1 << 30) - 2
AT_EACCESS = 0x200
FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE = 1, 2
RENAME_NOREPLACE, RENAME_EXCHANGE = 1, 2  # With RENAME_WHITEOUT, the flags are below 8.
COMMON_MODES = (0o777,) * 6 + (0o1777, 0o1777, 0o2777, 0o6777, 0o4777, 0o755, 0o770, 0o700, 0o666)
OPEN_FLAG_PROBABILITIES = {
    os.O_CREAT: 0.6, os.O_EXCL: 0.05, os.O_TRUNC: 0.1, os.O_APPEND: 0.1, os.O_NOFOLLOW: 0.1,
    os.O_DIRECT: 0.1, os.O_SYNC: 0.05, os.O_NOATIME: 0.05,
}
WEIGHTS = {
    "call_open": 8, "call_pwrite": 3, "call_store": 3, "call_mmap": 2, "call_chmod": 3,
    "call_chown": 2, "call_mkdir": 2, "call_unlink": 3, "call_rename": 4, "query_stat": 4,
    "query_fstat": 3, "call_close": 0.3, "call_munmap": 0.3, "call_umask": 0.2,
    "call_rmdir": 3, "call_symlink": 0.5, "call_mknod": 0.5, "call_bind": 0.5, "call_link": 3,
    "call_connect": 2, "call_setxattr": 3, "query_getxattr": 2, "call_link_descriptor": 2,
}

PARAMETER_NAMES = {
    name: list(inspect.signature(method).parameters)[1:]
    for name, method in vars(SystemCalls).items()
    if name.startswith(("call_", "query_"))
}
CALL_NAMES = list(PARAMETER_NAMES)
QUERY_NAMES = [name for name in CALL_NAMES if name.startswith("query_")]

# Before Linux 6.6 tmpfs has no user attributes. Only one caller may use the others, so finding one
# would take a guest many minutes.
HAS_USER_ATTRIBUTES = get_kernel_version() >= (6, 6)
ATTRIBUTE_NAMES = ["trusted.a", "trusted.a", "trusted.b", "trusted.", "unknown.a"] + (
    ["user.a", "user.a", "user.b", "user."] if HAS_USER_ATTRIBUTES else []
)
OPTIONAL_CALL_NAMES = () if HAS_USER_ATTRIBUTES else ("call_removexattr", "query_getxattr")


class CallGenerator:
    def __init__(self, seed: int) -> None:
        self.random = random.Random(seed)
        self._proc_directory = Path()
        choose = self.random.choice
        self._draw_functions: dict[str, Callable[[], object]] = {
            "access_flags": lambda: choose([0, AT_EACCESS]),
            "access_mode": lambda: self.random.randrange(8),
            "attribute_flags": lambda: choose([0, 0, 0, os.XATTR_CREATE, os.XATTR_REPLACE]),
            "attribute_name": lambda: choose(ATTRIBUTE_NAMES),
            "attribute_size": lambda: choose([0, 1, 100, self.random.randrange(4000)]),
            "fallocate_mode": lambda: choose(
                [0, FALLOC_FL_KEEP_SIZE, FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE]
            ),
            "file_type": lambda: choose([stat.S_IFIFO, stat.S_IFIFO, stat.S_IFSOCK, stat.S_IFREG]),
            "follows": lambda: choose([False, True]),
            "gid": lambda: choose([-1, -1, *GIDS]),
            "index": lambda: self.random.randrange(DESCRIPTOR_COUNT),
            "location": lambda: self._draw_location(0.05),
            "lock_operation": lambda: choose([fcntl.LOCK_SH, fcntl.LOCK_EX, fcntl.LOCK_UN]),
            "mapping_flags": lambda: choose([mmap.MAP_SHARED] * 4 + [mmap.MAP_PRIVATE]),
            "mapping_index": lambda: self.random.randrange(MAPPING_COUNT),
            "mode": lambda: choose([*COMMON_MODES, self.random.randrange(0o10000)]),
            "new_location": lambda: self._draw_location(0.8),
            "new_path": lambda: self._draw_path(choose(["root", "cwd"]), 0.8),
            "offset": self._draw_size,
            "open_flags": self._draw_open_flags,
            "other_index": lambda: self.random.randrange(DESCRIPTOR_COUNT),
            "path": lambda: self._draw_path(choose(["root", "cwd"]), 0.05),
            "read_flags": lambda: choose([0, 0, 0, os.O_PATH, os.O_DIRECTORY, os.O_NOFOLLOW]),
            "rename_flags": lambda: choose(
                [0, 0, 0, RENAME_NOREPLACE, RENAME_EXCHANGE, self.random.randrange(8)]
            ),
            "size": self._draw_size,
            "times": lambda: (*self._draw_time(), *self._draw_time()),
            "uid": lambda: choose([-1, -1, -1, *UIDS]),
            "umask": lambda: choose([0, 0, 0, 0o022, 0o027]),
            "whence": lambda: choose([os.SEEK_SET, os.SEEK_END]),
        }

    def draw_call(
        self, call_names: Sequence[str], proc_directory: Path
    ) -> tuple[str, dict[str, object]]:
        """Return a name and its arguments, for the process that has `proc_directory`."""
        self._proc_directory = proc_directory
        (name,) = self.random.choices(call_names, [WEIGHTS.get(name, 1) for name in call_names])
        return name, {key: self._draw_functions[key]() for key in PARAMETER_NAMES[name]}

    def _draw_size(self) -> int:
        draw = self.random.randrange
        return self.random.choice([draw(100), draw(9000), draw(70_000), draw(9) << 12])

    def _draw_time(self) -> tuple[int, int]:
        explicit_time = divmod(self.random.randrange(MAX_EXPLICIT_TIME_NS), 10**9)
        return self.random.choice([explicit_time, explicit_time, (0, UTIME_NOW), (0, UTIME_OMIT)])

    def _draw_open_flags(self) -> int:
        flags = self.random.choice([os.O_RDONLY, os.O_WRONLY, os.O_RDWR, os.O_RDWR, os.O_RDWR])
        for flag, probability in OPEN_FLAG_PROBABILITIES.items():
            flags |= flag if self.random.random() < probability else 0
        return flags

    def _draw_location(self, new_name_probability: float) -> Location:
        if self.random.random() < 0.1:
            path = self.random.choice([".", "..", *NAMES, *(f"../{name}" for name in NAMES)])
            return self.random.randrange(DESCRIPTOR_COUNT), path
        return None, self._draw_path(self.random.choice(["root", "cwd"]), new_name_probability)

    def _draw_path(self, start: str, new_name_probability: float) -> str:
        """Descend from the process's "root" or "cwd". This follows no symbolic link."""
        directory, components = f"{self._proc_directory}/{start}", []
        for _ in range(self.random.randint(1, 4)):
            entries = {entry.name: entry for entry in os.scandir(directory)}
            components.append(self.random.choice(sorted(entries) or NAMES))
            entry = entries.get(components[-1])
            if entry is None or not entry.is_dir(follow_symlinks=False):
                break
            directory = entry.path
        else:
            components.append(self.random.choice([".", ".", ""]))
            if self.random.random() < 0.7:
                components.pop()
            if self.random.random() < new_name_probability:
                components.append(self.random.choice(NAMES))
        if self.random.random() < new_name_probability:
            components[-1] = self.random.choice(NAMES)
        if self.random.random() < 0.15:
            detour = self.random.choice([["."], [".."], [self.random.choice(NAMES), ".."]])
            index = self.random.randint(0, len(components))
            components[index:index] = detour
        return ("/" if start == "root" else "") + "/".join(components)
