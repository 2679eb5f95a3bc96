"""The Debian package, unpacked into a temporary directory."""

import os
import re
import shutil
import sys

import pytest

from harness.front_ends import export_with_nbdkit
from harness.manual import check_recipes
from harness.programs import BUILD_DIRECTORY, REPOSITORY_DIRECTORY, assert_error, run_command

APT_CONFIG_PATH = "etc/apt/apt.conf.d/50ramvol"
C_SOURCE = """
#include <ramvol/ramvol.h>
int main(void) {
  ramvol_client* client;
  ramvol_attachment* writer;
  return ramvol_open_client(0, &client) ||
         ramvol_attach_volume(client, "c_consumer", RAMVOL_ATTACH_WRITE, 0, &writer) ||
         ramvol_write_bytes(writer, 0, "data", 4);
}
"""
CPP_SOURCE = """
#include <ramvol/client.h>
int main() {
  const auto client = ramvol::Client::open().value();
  const auto writer = client->attach("cpp_consumer", {.mode = ramvol::AttachMode::kWrite}).value();
  return writer->write(0, std::as_bytes(std::span("data", 4))) ? 0 : 1;
}
"""
CMAKE_SOURCE = """
cmake_minimum_required(VERSION 3.25)
project(consumer CXX)
find_package(ramvol REQUIRED)
add_executable(cpp_consumer main.cc)
target_link_libraries(cpp_consumer ramvol::ramvol)
"""


def get_sanitizer_flags():
    """A program that loads an instrumented library must link the same sanitizers."""
    cache_text = (BUILD_DIRECTORY / "CMakeCache.txt").read_text()
    return [f"-fsanitize={names}" for names in re.findall(r"(?m)^SANITIZE:\w+=(.+)", cache_text)]


def unpack_package(package_directory, output_directory):
    (package_path,) = package_directory.glob("ramvol_*_*.deb")
    dependencies = run_command("dpkg-deb", "--field", package_path, "Depends").stdout
    assert b"libfuse3" in dependencies and b"nbdkit" not in dependencies
    run_command("dpkg-deb", "--extract", package_path, output_directory)
    prefix = output_directory / "usr"
    assert sorted(os.listdir(prefix / "bin")) == ["ramvol", "ramvol-anchor", "ramvold"]
    return prefix


def check_main_job(prefix, directory):
    """Run the recipes on a cluster of the package's own programs."""
    ramvol, cluster_directory = prefix / "bin" / "ramvol", directory / "cluster"
    run_command(ramvol, "cluster", "up", "--dir", cluster_directory, "--nodes", 3)
    try:
        environment = {
            **os.environ,
            "PATH": f"{prefix}/bin:{os.defpath}",
            "RAMVOL_CONFIG": str(cluster_directory / "client.toml"),
        }
        check_recipes(directory / "checkout", environment)
        nodes = run_command(ramvol, "node", "list", "--json", env=environment).stdout.decode()
        assert f"{prefix}/bin/ramvold" in nodes
        assert b"--seal" in run_command(ramvol, "volume", "import", "--help").stdout
        result = run_command(ramvol, "monitor", "--interval", 0, env=environment, check=False)
        assert "--interval must be" in assert_error(result, "invalid_argument")
    finally:
        run_command(ramvol, "cluster", "down", "--dir", cluster_directory)


def check_nbd_export(prefix, cluster):
    cluster.create_volume("v", kind="block")
    plugin_path = prefix / "lib" / "ramvol" / "nbdkit-ramvol-plugin.so"
    with export_with_nbdkit(cluster, plugin_path, "volume=v") as export:
        export.connect_nbd().pwrite(b"data", 0)


def check_consumers(prefix, cluster, directory):
    (directory / "main.c").write_text(C_SOURCE)
    (directory / "main.cc").write_text(CPP_SOURCE)
    (directory / "CMakeLists.txt").write_text(CMAKE_SOURCE)
    flags = run_command("pkg-config", "--cflags", "--libs", prefix / "lib/pkgconfig/ramvol.pc")
    c_flags = [*flags.stdout.decode().split(), *get_sanitizer_flags()]
    run_command("gcc", "main.c", "-o", "c_consumer", *c_flags, cwd=directory)
    cpp_flags = "-DCMAKE_CXX_FLAGS=" + " ".join(get_sanitizer_flags())
    run_command("cmake", "-GNinja", f"-DCMAKE_PREFIX_PATH={prefix}", cpp_flags, ".", cwd=directory)
    run_command("ninja", cwd=directory)
    environment = {**cluster.environment, "LD_LIBRARY_PATH": str(prefix / "lib")}
    for name in ("c_consumer", "cpp_consumer"):
        cluster.create_volume(name, kind="block")
        run_command(directory / name, env=environment)
        assert cluster.read_volume(name, 4) == b"data"


def check_completion(prefix):
    script = (
        'source "$0"; COMP_WORDS=("$@"); COMP_CWORD=$(($# - 1)); _ramvol_complete_word; '
        'echo "${COMPREPLY[*]}"'
    )
    for line, expected_words in [
        ("ramvol mo", "mount monitor"),
        ("ramvol --json volume s", "seal salvage"),
        ("ramvol volume create status --si", "--size"),
        ("ramvol run -- ls --v", ""),
        ("ramvol-anchor --seg", "--segment-size"),
    ]:
        program, *words = line.split()
        script_path = prefix / "share/bash-completion/completions" / program
        result = run_command("bash", "-c", script, script_path, prefix / "bin" / program, *words)
        assert result.stdout.decode().strip() == expected_words


def check_autoremove_exemption(root_directory):
    """test_service.py checks the effect."""
    result = run_command("apt-config", "--config-file", root_directory / APT_CONFIG_PATH, "dump",
                         "--no-empty", "--format", "%v%n", "APT::NeverAutoRemove")
    owner = run_command("dpkg-query", "--search", "*/libmimalloc.so.2").stdout.split(b":")[0]
    assert any(re.search(pattern, owner) for pattern in result.stdout.split())


def test_unpacked_package(cluster, tmp_path):
    run_command("cpack", "-B", tmp_path, cwd=BUILD_DIRECTORY, timeout=240)
    prefix = unpack_package(tmp_path, tmp_path / "root")
    check_main_job(prefix, tmp_path)
    check_nbd_export(prefix, cluster)
    check_consumers(prefix, cluster, tmp_path)
    check_completion(prefix)
    check_autoremove_exemption(prefix.parent)


@pytest.mark.timeout(1800)
def test_package_from_a_clone_runs_the_demo_without_its_checkout(is_full_size, tmp_path):
    if not is_full_size:
        pytest.skip("a second build takes minutes; pass --full-size")
    clone = tmp_path / "clone"
    run_command("git", "clone", REPOSITORY_DIRECTORY.as_uri(), clone)
    run_command("make", "package", cwd=clone, timeout=1500)
    prefix = unpack_package(clone / "build", tmp_path / "root")
    shutil.rmtree(clone)

    check_main_job(prefix, tmp_path)
    run_command(sys.executable, REPOSITORY_DIRECTORY / "scripts/demo.py", prefix / "bin/ramvol")
