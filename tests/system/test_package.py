"""The Debian package, unpacked into a temporary directory."""

import os

from harness.front_ends import FrontEnd, run_front_end
from harness.programs import BUILD_DIRECTORY, run_command

C_SOURCE = """
#include <ramvol/ramvol.h>
int main(void) {
  ramvol_client* client;
  return ramvol_open_client(NULL, &client) || ramvol_delete_volume(client, "for-c");
}
"""
CPP_SOURCE = """
#include <ramvol/client.h>
int main() { return ramvol::Client::open().value()->delete_volume("for-cpp") ? 0 : 1; }
"""
CMAKE_SOURCE = """
cmake_minimum_required(VERSION 3.25)
project(consumer CXX)
find_package(ramvol REQUIRED)
add_executable(cpp_consumer main.cc)
target_link_libraries(cpp_consumer ramvol::ramvol)
"""


def test_unpacked_package_exports_a_volume_and_links_consumers(cluster, tmp_path):
    run_command("cpack", "-B", tmp_path, cwd=BUILD_DIRECTORY)
    (package_path,) = tmp_path.glob("ramvol_*_*.deb")
    run_command("dpkg-deb", "--extract", package_path, tmp_path / "root")
    prefix = tmp_path / "root" / "usr"
    assert sorted(os.listdir(prefix / "bin")) == ["ramvol", "ramvol-anchor", "ramvold"]
    assert b"libfuse3" in run_command("dpkg-deb", "--field", package_path, "Depends").stdout

    cluster.create_volume("v", kind="block")
    socket_path = cluster.make_path("nbd.sock")
    command = cluster.spawn("nbd", "v", "--socket", socket_path, program=prefix / "bin" / "ramvol")
    with run_front_end(FrontEnd(socket_path, *command), os.path.exists) as export:
        assert any(str(prefix / "lib") in argument for argument in export.process.cmdline())
        export.connect_nbd().pwrite(b"data", 0)

    (tmp_path / "main.c").write_text(C_SOURCE)
    (tmp_path / "main.cc").write_text(CPP_SOURCE)
    (tmp_path / "CMakeLists.txt").write_text(CMAKE_SOURCE)
    flags = run_command("pkg-config", "--cflags", "--libs", prefix / "lib/pkgconfig/ramvol.pc")
    run_command("gcc", "main.c", "-o", "c_consumer", *flags.stdout.decode().split(), cwd=tmp_path)
    run_command("cmake", "-GNinja", f"-DCMAKE_PREFIX_PATH={prefix}", ".", cwd=tmp_path)
    run_command("ninja", cwd=tmp_path)
    environment = {**cluster.environment, "LD_LIBRARY_PATH": str(prefix / "lib")}
    for volume_name, program in [("for-c", "c_consumer"), ("for-cpp", "cpp_consumer")]:
        cluster.create_volume(volume_name)
        run_command(tmp_path / program, env=environment)
    assert [volume["name"] for volume in cluster.run_json("volume", "list")] == ["v"]
