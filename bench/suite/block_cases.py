"""S8: fio through NBD, against Ceph RBD and one unreplicated nbdkit process."""

import contextlib
import json
from pathlib import Path
from typing import Any

from suite.ceph import Ceph
from suite.cluster import Cluster
from suite.environment import Settings, create_directory, run_command, start_server
from suite.network import REPLICA_COUNT, create_loopback_network
from suite.samples import Sample, Systems

JOB_COUNT = 4
DEPTH = 32


class FioDevice:
    def __init__(self, settings: Settings, *options: str, **run_options: Any) -> None:
        """Write the whole device once. `run_options` go to subprocess.run."""
        self._settings = settings
        self._options = (*options, f"--size={settings.working_set_mib}m")
        self._run_options = run_options
        self._run_fio("--rw=write", "--bs=1m", "--iodepth=8")

    def sample_writes(self) -> Sample:
        options = ("--rw=randwrite", "--norandommap", "--randrepeat=0", f"--numjobs={JOB_COUNT}",
                   f"--iodepth={DEPTH}", "--time_based", f"--runtime={self._settings.seconds}")
        return {
            "4KiB_thousands_per_second": self._run_fio("--bs=4k", *options)["iops"] / 1e3,
            "1MiB_gigabytes_per_second": self._run_fio("--bs=1m", *options)["bw_bytes"] / 1e9,
        }

    def _run_fio(self, *options: str) -> Any:
        output = run_command("fio", "--output-format=json", "--thread", "--group_reporting",
                             "--name=case", *self._options, *options, **self._run_options)
        return json.loads(output[output.index("{"):])["jobs"][0]["write"]


def open_export(settings: Settings, socket_path: Path) -> FioDevice:
    return FioDevice(settings, "--ioengine=nbd", f"--uri=nbd+unix:///?socket={socket_path}")


def prepare_block_case(settings: Settings, stack: contextlib.ExitStack) -> Systems:
    cluster = Cluster(settings, stack, 3)
    volume_name = cluster.create_volume("block", settings.working_set_mib)
    directory = create_directory(stack)
    socket_path = directory / "ramvol"
    start_server(stack, socket_path.exists,
                 *cluster.build_command("nbd", volume_name, "--socket", socket_path))
    devices = {"ramvol": open_export(settings, socket_path)}
    if settings.has_peers:
        socket_path, pid_path = directory / "nbdkit", directory / "nbdkit.pid"
        start_server(stack, pid_path.exists, "nbdkit", "--foreground", "--unix", socket_path,
                     "--pidfile", pid_path, "--threads", 1, "memory",
                     f"size={settings.working_set_mib}M", "allocator=malloc")
        devices["nbdkit"] = open_export(settings, socket_path)
    if "ceph" in settings.optional_peers:
        ceph = Ceph(stack, create_loopback_network(REPLICA_COUNT, settings.cpus))
        ceph.create_image(settings.working_set_mib)
        devices["ceph"] = FioDevice(
            settings, "--ioengine=rbd", "--clientname=admin", "--pool=rbd", "--rbdname=volume",
            env=ceph.environment)
    return {name: device.sample_writes for name, device in devices.items()}
