"""SeaweedFS with three copies of the data, on tmpfs.

A change of metadata waits for one filer only. The other two copy it asynchronously.
"""

import contextlib
from pathlib import Path

from suite.environment import (Mount, create_directory, get_program, install_conda_package,
                               run_command, start_mount)
from suite.network import Host, Network
from suite.storage import SharedFileSystem

PACKAGE = "seaweedfs=4.18"
MASTER_PORT, FIRST_VOLUME_PORT, FIRST_FILER_PORT = 5300, 5310, 5320
GRPC_PORT_OFFSET = 10_000
REPLICATION = "002"  # Two more copies, on other servers.


def install_seaweedfs(build_directory: Path) -> None:
    install_conda_package(PACKAGE, build_directory / "peers" / "seaweedfs")


class SeaweedFs(SharedFileSystem):
    def __init__(self, stack: contextlib.ExitStack, network: Network,
                 build_directory: Path) -> None:
        super().__init__()
        self._program = get_program(build_directory, "peers/seaweedfs/bin/weed")
        leader = network.get_servers()[0]
        master = f"{leader.address}:{MASTER_PORT}"
        self._filer = f"{leader.address}:{FIRST_FILER_PORT + leader.index}"

        def start_weed(host: Host, command: str, port: int, *options: str) -> None:
            """Wait for the server, even if another machine starts it."""
            if host.cpus:
                directory = create_directory(stack)
                process = self._start_server(
                    stack, host, port, self._program, command, f"-ip={host.address}",
                    f"-port={port}", *(option.format(directory) for option in options),
                    cwd=directory)
                stack.callback(process.kill)  # After SIGTERM it would wait for its clients.
            host.wait_for_port(port + GRPC_PORT_OFFSET)

        start_weed(leader, "master", MASTER_PORT, "-peers=none", "-mdir={}",
                   f"-defaultReplication={REPLICATION}", "-volumeSizeLimitMB=1024")
        # One at a time: a filer may exit if it starts together with another.
        for host in network.get_servers():
            start_weed(host, "volume", FIRST_VOLUME_PORT + host.index, f"-master={master}",
                       "-dir={}", "-max=100")
            start_weed(host, "filer", FIRST_FILER_PORT + host.index, f"-master={master}",
                       "-defaultStoreDir={}", "-localSocket={}/filer.socket")
        if network.is_job_machine():
            # The first write creates the data files on all servers.
            with contextlib.ExitStack() as mount_stack:
                path = self.create_volume(mount_stack, []).open(mount_stack, False).path
                run_command("dd", "if=/dev/zero", f"of={path}/file", "count=1", "conv=fsync")

    def mount(self, stack: contextlib.ExitStack, options: list[str]) -> Mount:
        directory = create_directory(stack)
        return start_mount(stack, self._program, "mount", f"-filer={self._filer}",
                           f"-cacheDir={directory}", f"-localSocket={directory}/mount.socket",
                           "-cacheCapacityMB=1024", "-cacheMetaTtlSec=3600", "-cacheSymlink",
                           "-disableXAttr", *(f"-{option}" for option in options), "-dir")
