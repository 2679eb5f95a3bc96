"""Whole jobs of cargo, Go, pnpm and Bazel. Each tool keeps its caches in ./cache."""

import dataclasses
import functools
import hashlib
import json
import zipfile
from collections.abc import Callable
from pathlib import Path

from suite import job_inputs
from suite.environment import install_conda_package
from suite.job_definitions import Job, create_whole_job, scale_count
from suite.job_inputs import (MEDIAN_MODULE_BYTES, MODULES_PER_PACKAGE, Files, TextGenerator,
                              add_prefix)

CONDA_PACKAGES = {"cargo": "rust=1.90", "go": "go-nocgo=1.24", "pnpm": "pnpm=10",
                  "bazel": "bazel=6.6"}
WARM_SUFFIX = "-warm"
KEEP_CACHE_SCRIPT = "find . -mindepth 1 -maxdepth 1 ! -name cache -exec rm -rf {} +"
BAZEL_RULES = """\
def _add_up(ctx):
    output = ctx.actions.declare_file(ctx.label.name + ".sum")
    ctx.actions.run_shell(
        inputs = ctx.files.srcs, outputs = [output], command = ctx.attr.command,
        arguments = [output.path] + [file.path for file in ctx.files.srcs])
    return [DefaultInfo(files = depset([output]))]

add_up = rule(_add_up, attrs = {
    "srcs": attr.label_list(allow_files = True), "command": attr.string()})
"""
BAZEL_PACKAGE = """\
load("//:rules.bzl", "add_up")
add_up(name = "total", srcs = {}, command = {}, visibility = ["//visibility:public"])
"""


def install_toolchains(job_names: list[str], directory: Path) -> None:
    for name in {name.removesuffix(WARM_SUFFIX) for name in job_names} & CONDA_PACKAGES.keys():
        install_conda_package(CONDA_PACKAGES[name], directory / name)


def generate_packages(generator: TextGenerator, package_count: int) -> tuple[list[list[str]], int]:
    """Return the text of each module of each package, and the total length."""
    packages = [[generator.generate_text(MEDIAN_MODULE_BYTES) for _ in range(MODULES_PER_PACKAGE)]
                for _ in range(package_count)]
    return packages, sum(len(text) for texts in packages for text in texts)


def encode_files(texts: dict[str, str]) -> Files:
    return {path: text.encode() for path, text in texts.items()}


def write_crate(registry: Path, name: str, texts: list[str]) -> None:
    files = {f"src/part_{index}.rs": f'pub fn get_length() -> usize {{ "{text}".len() }}\n'
             for index, text in enumerate(texts)}
    indexes = range(len(texts))
    files["src/lib.rs"] = "".join(f"mod part_{index};\n" for index in indexes) + (
        "pub fn get_length() -> usize { %s }\n"
        % " + ".join(f"part_{index}::get_length()" for index in indexes))
    files["Cargo.toml"] = f'[package]\nname = "{name}"\nversion = "1.0.0"\nedition = "2021"\n'
    index_path = registry / "index" / name[:2] / name[2:4] / name
    index_path.parent.mkdir(parents=True, exist_ok=True)
    archive = registry / f"{name}-1.0.0.crate"
    job_inputs.write_archive(archive, add_prefix(archive.stem, encode_files(files)))
    index_path.write_text(json.dumps({
        "name": name, "vers": "1.0.0", "deps": [], "features": {},
        "cksum": hashlib.sha256(archive.read_bytes()).hexdigest()}))


def create_cargo_job(inputs: Path, file_count: int) -> Job:
    generator = TextGenerator()
    packages, result = generate_packages(generator, scale_count(80, file_count))
    names = [f"package_{index}" for index in range(len(packages))]
    for name, texts in zip(names, packages):
        write_crate(inputs / "registry", name, texts)
    sources = encode_files({
        "Cargo.toml": '[package]\nname = "program"\nedition = "2021"\n[dependencies]\n'
                      + "".join(f'{name} = "1"\n' for name in names),
        ".cargo/config.toml": '[source.crates-io]\nreplace-with = "local"\n'
                              f'[source.local]\nlocal-registry = "{inputs}/registry"\n',
        "src/main.rs": 'fn main() { println!("{}", %s); }\n'
                       % " + ".join(f"{name}::get_length()" for name in names)})
    steps = {
        "install": "export PATH=$PATH:$TOOLS/cargo/bin CARGO_HOME=$PWD/cache/cargo "
                   "CARGO_TARGET_DIR=$PWD/cache/target\n(cd source; cargo fetch -q --offline)",
        "build": "(cd source; cargo build -q --offline); cp cache/target/debug/program .",
        "run": "./program >result",
    }
    sources |= generator.generate_tree("docs", scale_count(300, file_count))
    return create_whole_job(inputs, sources, steps, "source program", {}, result)


def write_go_module(proxy: Path, name: str, texts: list[str]) -> None:
    manifest = f"module example.org/{name}\ngo 1.21\n"
    files = {f"part_{index}.go": f'package {name}\nfunc init() {{ Length += len("{text}") }}\n'
             for index, text in enumerate(texts)}
    files |= {"length.go": f"package {name}\nvar Length int\n", "go.mod": manifest}
    directory = proxy / "example.org" / name / "@v"
    directory.mkdir(parents=True)
    (directory / "v1.0.0.mod").write_text(manifest)
    (directory / "v1.0.0.info").write_text('{"Version": "v1.0.0"}')
    with zipfile.ZipFile(directory / "v1.0.0.zip", "w", zipfile.ZIP_DEFLATED) as archive:
        for path, text in files.items():
            archive.writestr(f"example.org/{name}@v1.0.0/{path}", text)


def create_go_job(inputs: Path, file_count: int) -> Job:
    generator = TextGenerator()
    packages, result = generate_packages(generator, scale_count(100, file_count))
    names = [f"package{index}" for index in range(len(packages))]
    for name, texts in zip(names, packages):
        write_go_module(inputs / "proxy", name, texts)
    sources = encode_files({
        "go.mod": "module program\n\ngo 1.21\n\n"
                  + "".join(f"require example.org/{name} v1.0.0\n" for name in names),
        "main.go": 'package main\nimport "fmt"\n'
                   + "".join(f'import "example.org/{name}"\n' for name in names)
                   + "func main() { fmt.Println(%s) }\n"
                   % " + ".join(f"{name}.Length" for name in names)})
    steps = {
        "install": "export PATH=$PATH:$TOOLS/go/bin GOMODCACHE=$PWD/cache/modules "
                   "GOCACHE=$PWD/cache/build GOPROXY=file://$INPUTS/proxy GOSUMDB=off "
                   "GOTOOLCHAIN=local CGO_ENABLED=0 GOFLAGS='-modcacherw -trimpath'\n"
                   "go telemetry off; go -C source mod download all",
        "build": "go -C source build -o ../program",
        "run": "./program >result",
    }
    sources |= generator.generate_tree("docs", scale_count(300, file_count))
    return create_whole_job(inputs, sources, steps, "source program", {}, result)


def create_pnpm_job(inputs: Path, file_count: int) -> Job:
    generator = TextGenerator()
    sources, _, result = job_inputs.create_node_project(inputs, generator,
                                                        scale_count(200, file_count))
    steps = {
        "install": "export PATH=$TOOLS/pnpm/bin:$PATH CI=true\n"
                   "pnpm -C source install --offline --store-dir $PWD/cache/store >&2",
        "build": "pnpm -C source run build >&2",
        "run": "pnpm -C source --silent test >result",
    }
    sources |= generator.generate_tree("src", scale_count(300, file_count))
    return create_whole_job(inputs, sources, steps, "--exclude .cache source", {}, result)


def create_bazel_job(inputs: Path, file_count: int) -> Job:
    """Each action runs in a sandbox, which is a tree of symbolic links under the output base."""
    packages, result = generate_packages(TextGenerator(), scale_count(100, file_count))
    files = {"WORKSPACE": "", "rules.bzl": BAZEL_RULES, "BUILD": BAZEL_PACKAGE.format(
        [f"//package_{index}:total" for index in range(len(packages))],
        json.dumps('cat "${@:2}" | awk "{ total += \\$1 } END { print total }" >$1'))}
    for package_index, texts in enumerate(packages):
        files |= {f"package_{package_index}/{index}.txt": text for index, text in enumerate(texts)}
        files[f"package_{package_index}/BUILD"] = BAZEL_PACKAGE.format(
            'glob(["*.txt"])', json.dumps('cat "${@:2}" | wc -c >$1'))
    steps = {
        "build": "export PATH=$PATH:$TOOLS/bazel/bin JAVA_HOME=$TOOLS/bazel/lib/jvm\n"
                 "(cd source; bazel --batch --output_base=$OLDPWD/output"
                 " build --disk_cache=$OLDPWD/cache //:total >&2)",
        "run": "cp source/bazel-bin/total.sum result",
    }
    return create_whole_job(inputs, encode_files(files), steps, "source", {}, result)


def create_warm_job(create_job: Callable[[Path, int], Job], inputs: Path, file_count: int) -> Job:
    """The job starts with the cache that the same job has left."""
    job = create_job(inputs, file_count)
    steps = [script for name, script in job.steps.items() if name not in ("archive", "clean")]
    return dataclasses.replace(job, warm_up_script="\n".join([*steps, KEEP_CACHE_SCRIPT]))


COLD_JOBS: dict[str, Callable[[Path, int], Job]] = {
    "cargo": create_cargo_job, "go": create_go_job, "pnpm": create_pnpm_job,
    "bazel": create_bazel_job}
TOOLCHAIN_JOBS = COLD_JOBS | {name + WARM_SUFFIX: functools.partial(create_warm_job, create_job)
                              for name, create_job in COLD_JOBS.items()}
