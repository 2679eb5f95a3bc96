"""Generates the inputs of the file job from a fixed seed, so that no run needs the network."""

import io
import json
import math
import random
import tarfile
from pathlib import Path

from suite.environment import run_command

FILES_PER_DIRECTORY = 10
FILES_PER_PACKAGE = 25
C_FILE_COUNT = 100
CXX_FILE_COUNT = 16
# Log-normal file sizes with a mean of 14 KB, like those of /usr/include.
MEDIAN_FILE_BYTES = 5000
FILE_SIZE_SIGMA = 1.44
MAX_FILE_BYTES = 2_000_000

MAKEFILE = """\
objects := $(patsubst $(SOURCE)/%.{suffix},%.o,$(wildcard $(SOURCE)/*.{suffix}))
program: $(objects) ; {linker} -o $@ $^
%.o: $(SOURCE)/%.{suffix} ; {compiler} -g -MD -c $< -o $@
"""
C_FUNCTION = """\
#include <stdio.h>
#include <string.h>
int compute_{index}(void) {{
  char text[32];
  snprintf(text, sizeof text, "%d", {index});
  return strlen(text) > 0 ? {index} : 0;
}}
"""
CXX_FUNCTION = """\
#include <algorithm>
#include <map>
#include <sstream>
#include <string>
#include <unordered_map>
#include <vector>
int compute_{index}() {{
  std::map<std::string, std::vector<int>> groups{{{{"key", {{{index}, 0}}}}}};
  std::unordered_map<std::string, std::vector<int>> copy(groups.begin(), groups.end());
  std::sort(copy["key"].begin(), copy["key"].end());
  std::ostringstream text;
  text << copy["key"].back();
  return std::stoi(text.str());
}}
"""


class TextGenerator:
    """Produces distinct, compressible files."""

    def __init__(self) -> None:
        self._random = random.Random(1)
        words = [self._random.randbytes(self._random.randint(1, 6)).hex() for _ in range(2000)]
        self._corpus = " ".join(self._random.choices(words, k=MAX_FILE_BYTES)).encode()

    def generate_file(self) -> bytes:
        size = self._random.lognormvariate(math.log(MEDIAN_FILE_BYTES), FILE_SIZE_SIGMA)
        length = min(math.ceil(size), MAX_FILE_BYTES)
        offset = self._random.randrange(len(self._corpus) - length)
        return self._corpus[offset:offset + length]


def write_file(path: Path, contents: bytes) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(contents)


def create_tree(directory: Path, generator: TextGenerator, file_count: int, is_flat: bool) -> None:
    """Each decimal digit of a directory's number is one level of the path."""
    for index in range(file_count):
        levels = "flat" if is_flat and index % 2 else "/".join(str(index // FILES_PER_DIRECTORY))
        write_file(directory / levels / f"file_{index}.h", generator.generate_file())


def create_repository(directory: Path, generator: TextGenerator, file_count: int) -> None:
    create_tree(directory / "source", generator, file_count, is_flat=False)
    git = ("git", "-C", directory, "-c", "user.name=bench", "-c", "user.email=bench@example.org",
           "-c", "gc.auto=0")
    for arguments in (["init"], ["add", "."], ["commit", "-m", "Add sources"], ["repack", "-ad"]):
        run_command(*git, *arguments)


def create_npm_project(directory: Path, generator: TextGenerator, file_count: int) -> None:
    """Write package.json, the tarballs of its dependencies, and their files under expected/."""
    dependencies = {}
    for package_index in range(max(file_count // FILES_PER_PACKAGE, 1)):
        name = f"package-{package_index}"
        files = {f"lib/{index % 3}/{index}.js": generator.generate_file()
                 for index in range(FILES_PER_PACKAGE - 1)}
        files["package.json"] = json.dumps({"name": name, "version": "1.0.0"}).encode()
        for path, contents in files.items():
            write_file(directory / "expected" / name / path, contents)
        with tarfile.open(directory / f"{name}.tgz", "w:gz", compresslevel=1) as archive:
            for path, contents in files.items():
                member = tarfile.TarInfo(f"package/{path}")
                member.size = len(contents)
                archive.addfile(member, io.BytesIO(contents))
        dependencies[name] = f"file:{directory / name}.tgz"
    (directory / "package.json").write_text(json.dumps({"dependencies": dependencies}))


def create_program(directory: Path, is_cxx: bool) -> str:
    """Write sources and a Makefile. Return the output of the program."""
    suffix, function, count = (
        ("cc", CXX_FUNCTION, CXX_FILE_COUNT) if is_cxx else ("c", C_FUNCTION, C_FILE_COUNT))
    for index in range(count):
        write_file(directory / f"unit_{index}.{suffix}", function.format(index=index).encode())
    declarations = "".join(f"int compute_{index}(void);\n" for index in range(count))
    total = " + ".join(f"compute_{index}()" for index in range(count))
    (directory / f"main.{suffix}").write_text(
        f'#include <stdio.h>\n{declarations}int main(void) {{ printf("%d", {total}); }}\n')
    compiler, linker = ("g++", "g++") if is_cxx else ("ccache gcc", "gcc")
    (directory / "Makefile").write_text(
        MAKEFILE.format(suffix=suffix, compiler=compiler, linker=linker))
    return str(sum(range(count)))
