"""Generates the inputs of the whole jobs from a fixed seed, so that no run needs the network."""

import io
import json
import math
import random
import tarfile
import zipfile
import zlib
from pathlib import Path

from suite.environment import run_command

Files = dict[str, bytes]  # Contents by relative path.

FILES_PER_DIRECTORY = 10
# Log-normal file sizes with a mean of 14 KB, like those of /usr/include.
MEDIAN_FILE_BYTES = 5000
FILE_SIZE_SIGMA = 1.44
MAX_FILE_BYTES = 2_000_000
MEDIAN_MODULE_BYTES = 1200  # Of JavaScript and Python modules.
MODULES_PER_PACKAGE = 20

CMAKE_PROJECT = """\
cmake_minimum_required(VERSION 3.20)
project(program CXX)
file(GLOB sources src/*.cc)
add_executable(program ${sources})
target_include_directories(program PRIVATE include ${CMAKE_SOURCE_DIR}/../dependencies)
"""
CXX_UNIT = """\
#include <string>
#include <vector>
{includes}
int compute_{index}() {{
  std::vector<std::string> terms{{{terms}}};
  int total = 0;
  for (const std::string& term : terms) total += std::stoi(term);
  return total;
}}
"""
NODE_BUNDLER = """\
const fs = require("fs"), path = require("path"), crypto = require("crypto");
fs.mkdirSync(".cache", {recursive: true});
fs.mkdirSync("dist", {recursive: true});
const bundle = ["let total = 0;"];
for (const name of Object.keys(require("./package.json").dependencies)) {
  for (const module of require(name)) {
    const source = fs.readFileSync(require.resolve(path.join(name, module)), "utf8");
    const cached = path.join(".cache", crypto.createHash("sha256").update(source).digest("hex"));
    if (!fs.existsSync(cached)) {
      fs.writeFileSync(cached + ".tmp", source.replace("module.exports =", "total +="));
      fs.renameSync(cached + ".tmp", cached);
    }
    bundle.push(fs.readFileSync(cached, "utf8"));
  }
}
fs.writeFileSync("dist/bundle.js", bundle.join("\\n") + "console.log(total);");
"""
PYTHON_TEST = """\
import importlib, unittest, zlib
class ModuleTest(unittest.TestCase):
    def test_modules(self):
        modules = [importlib.import_module(name) for name in {names}]
        print(sum(zlib.crc32(module.TEXT.encode()) for module in modules))
"""


class TextGenerator:
    """Produces distinct, compressible files."""

    def __init__(self) -> None:
        self.random = random.Random(1)
        words = [self.random.randbytes(self.random.randint(1, 6)).hex() for _ in range(2000)]
        self._corpus = " ".join(self.random.choices(words, k=MAX_FILE_BYTES // 4))

    def generate_text(self, median_bytes: int = MEDIAN_FILE_BYTES) -> str:
        size = self.random.lognormvariate(math.log(median_bytes), FILE_SIZE_SIGMA)
        length = min(math.ceil(size), MAX_FILE_BYTES)
        offset = self.random.randrange(len(self._corpus) - length)
        return self._corpus[offset:offset + length]

    def generate_tree(self, directory: str, file_count: int) -> Files:
        return {f"{directory}/{get_tree_path(index)}": self.generate_text().encode()
                for index in range(file_count)}


def get_tree_path(index: int) -> str:
    """Each decimal digit of a directory's number is one level of the path."""
    return f"{'/'.join(str(index // FILES_PER_DIRECTORY))}/file_{index}.h"


def add_prefix(directory: str, files: Files) -> Files:
    return {f"{directory}/{path}": contents for path, contents in files.items()}


def write_archive(path: Path, files: Files) -> None:
    with (tarfile.open(path, "w") if path.suffix == ".tar"
          else tarfile.open(path, "w:gz", compresslevel=1)) as archive:
        for name, contents in files.items():
            member = tarfile.TarInfo(name)
            member.size, member.mtime = len(contents), 1_700_000_000
            archive.addfile(member, io.BytesIO(contents))


def write_git_bundle(path: Path, files: Files) -> None:
    directory = path.with_suffix("")
    for name, contents in files.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_bytes(contents)
    git = ("git", "-C", directory, "-c", "user.name=bench", "-c", "user.email=bench@example.org",
           "-c", "gc.auto=0")
    for arguments in (["init"], ["add", "."], ["commit", "-m", "Add sources"],
                      ["bundle", "create", str(path), "--all"]):
        run_command(*git, *arguments)


def generate_cxx_project(generator: TextGenerator, unit_count: int, header_count: int,
                         includes_per_unit: int) -> tuple[Files, Files, int]:
    """Return the sources, the headers that they depend on, and the program's output."""
    headers = {
        f"library/{get_tree_path(index)}": (
            f"#pragma once\n// {generator.generate_text()}\n"
            f"inline int get_{index}() {{ return {index}; }}\n").encode()
        for index in range(header_count)}
    sources = {"CMakeLists.txt": CMAKE_PROJECT}
    total = 0
    for unit_index in range(unit_count):
        indexes = generator.random.sample(range(header_count), includes_per_unit)
        total += sum(indexes)
        sources[f"src/unit_{unit_index}.cc"] = CXX_UNIT.format(
            index=unit_index,
            includes="\n".join(f'#include "library/{get_tree_path(index)}"' for index in indexes),
            terms=", ".join(f"std::to_string(get_{index}())" for index in indexes))
    sources["include/units.h"] = "".join(f"int compute_{index}();\n" for index in range(unit_count))
    calls = " + ".join(f"compute_{index}()" for index in range(unit_count))
    sources["src/main.cc"] = (
        f'#include <cstdio>\n#include "units.h"\nint main() {{ std::printf("%d\\n", {calls}); }}\n')
    return {path: text.encode() for path, text in sources.items()}, headers, total


def create_node_project(directory: Path, generator: TextGenerator,
                        package_count: int) -> tuple[Files, Files, int]:
    """Write the packages' tarballs. Return the sources, node_modules, and the bundle's output."""
    installed_files: Files = {}
    dependencies, total = {}, 0
    for package_index in range(package_count):
        name = f"package-{package_index}"
        texts = {f"lib/{index % 3}/{index}.js": generator.generate_text(MEDIAN_MODULE_BYTES)
                 for index in range(MODULES_PER_PACKAGE)}
        total += sum(map(len, texts.values()))
        files = {path: f'module.exports = "{text}".length;\n'.encode()
                 for path, text in texts.items()}
        files["index.js"] = f"module.exports = {list(texts)};\n".encode()
        files["package.json"] = json.dumps({"name": name, "version": "1.0.0"}).encode()
        write_archive(directory / f"{name}.tgz", add_prefix("package", files))
        installed_files |= add_prefix(name, files)
        dependencies[name] = f"file:{directory / name}.tgz"
    manifest = {"dependencies": dependencies,
                "scripts": {"build": "node bundle.js", "test": "node dist/bundle.js"}}
    sources = {"package.json": json.dumps(manifest).encode(), "bundle.js": NODE_BUNDLER.encode()}
    return sources, installed_files, total


def create_python_project(directory: Path, generator: TextGenerator,
                          package_count: int) -> tuple[Files, Files, int]:
    """Write the packages' wheels. Return the sources, site-packages, and the test's output."""
    installed_files: Files = {}
    module_names, total = [], 0
    for package_index in range(package_count):
        name = f"package_{package_index}"
        files = {f"{name}/__init__.py": b""}
        for index in range(MODULES_PER_PACKAGE):
            text = generator.generate_text(MEDIAN_MODULE_BYTES)
            total += zlib.crc32(text.encode())
            files[f"{name}/module_{index}.py"] = f'TEXT = "{text}"\n'.encode()
            module_names.append(f"{name}.module_{index}")
        installed_files |= files
        files |= add_prefix(f"{name}-1.0.dist-info", {
            "METADATA": f"Metadata-Version: 2.1\nName: {name}\nVersion: 1.0\n".encode(),
            "WHEEL": b"Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n",
            "RECORD": b""})
        with zipfile.ZipFile(directory / f"{name}-1.0-py3-none-any.whl", "w") as wheel:
            for path, contents in files.items():
                wheel.writestr(path, contents, zipfile.ZIP_DEFLATED)
    sources = {"requirements.txt": "".join(f"package_{index}\n" for index in range(package_count)),
               "test_modules.py": PYTHON_TEST.format(names=module_names)}
    return {path: text.encode() for path, text in sources.items()}, installed_files, total
