"""Runs ramvol-csi as a plain process, and calls it as the kubelet does."""

import copy
import json
import os
import signal
import sys
import tomllib
from pathlib import Path
from typing import Any

import psutil

from harness.cluster import Cluster
from harness.programs import BUILD_DIRECTORY, REPOSITORY_DIRECTORY, run_command
from harness.waiting import wait_until

RAMVOL_CSI = BUILD_DIRECTORY / "bin" / "ramvol-csi"


def get_seed_list(cluster: Cluster) -> str:
    return ",".join(tomllib.loads(cluster.config_path.read_text())["seeds"])


def create_tenant_token(cluster: Cluster, tenant_name: str) -> str:
    """Create the tenant, and return the output of `token create` with its newline."""
    cluster.run("tenant", "create", tenant_name, "--quota", "16GiB")
    return cluster.run("token", "create", "--tenant", tenant_name).stdout.decode()


class CsiDriver:
    def __init__(self, cluster: Cluster, token: str):
        self.cluster = copy.copy(cluster)
        # ThreadSanitizer does not see the locks in Debian's gRPC and Abseil, so it reports their
        # own calls of libc. This option covers every such library; ramvol's code is still checked.
        options = f"{os.environ.get('TSAN_OPTIONS', '')} ignore_noninstrumented_modules=1"
        self.cluster.environment = {**cluster.environment, "TSAN_OPTIONS": options}
        self.token = token
        self.directory = cluster.make_path("csi")
        self.directory.mkdir()
        self.socket_path = self.directory / "socket"
        self.state_directory = self.directory / "state"
        self.seed_list = get_seed_list(cluster)
        run_command("protoc", f"--python_out={self.directory}", "csi.proto",
                    cwd=REPOSITORY_DIRECTORY / "src" / "csi")

    def start(self) -> None:
        self.process, self.log_path = self.cluster.spawn(
            f"--socket={self.socket_path}", f"--state-directory={self.state_directory}",
            f"--seeds={self.seed_list}", "--node-name=node", "--cgroup", "", program=RAMVOL_CSI,
        )
        wait_until(lambda: "listens" in self.log_path.read_text(), "the driver listened")

    def restart(self, signal_number: int = signal.SIGKILL) -> None:
        self.process.send_signal(signal_number)
        self.process.wait()
        self.start()

    def get_target(self, pod_uid: str, name: str) -> Path:
        return self.directory / "pods" / pod_uid / "volumes/kubernetes.io~csi" / name / "mount"

    def call(self, method: str, target: Path, **fields: Any) -> tuple[str, str]:
        """Return the name of the status code, and the message."""
        request = {"volume_id": "id", "target_path": str(target), **fields}
        result = run_command(
            sys.executable, "-P", Path(__file__).with_name("csi_client.py"), self.socket_path,
            method, input=json.dumps(request).encode(),
            env={**os.environ, "PYTHONPATH": str(self.directory)},
        )
        code, message = json.loads(result.stdout)
        return code, message

    def request_mount(
        self, target: Path, attributes: dict[str, str], **fields: Any
    ) -> tuple[str, str]:
        target.parent.mkdir(parents=True, exist_ok=True)
        fields = {"volume_capability": {"mount": {}}, "secrets": {"token": self.token}, **fields}
        return self.call("NodePublishVolume", target, volume_context=attributes, **fields)

    def mount_volume(
        self, pod_uid: str, name: str, readonly: bool = False, **attributes: str
    ) -> Path:
        target = self.get_target(pod_uid, name)
        assert self.request_mount(target, attributes, readonly=readonly) == ("OK", "")
        return target

    def unmount_volume(self, target: Path) -> None:
        assert self.call("NodeUnpublishVolume", target) == ("OK", "")
        assert target.name not in os.listdir(target.parent)

    def unmount_all(self) -> None:
        for directory in self.directory.glob("pods/*/volumes/*/*"):
            if os.listdir(directory):
                self.unmount_volume(directory / "mount")

    def get_mount_process(self, pod_uid: str, name: str) -> psutil.Process:
        """Return the holder of the volume's lock."""
        status = (self.state_directory / pod_uid / "volumes" / name / "lock").stat()
        file_id = f"{os.major(status.st_dev):02x}:{os.minor(status.st_dev):02x}:{status.st_ino}"
        locks = [line.split() for line in Path("/proc/locks").read_text().splitlines()]
        return psutil.Process(next(int(fields[4]) for fields in locks if file_id in fields))
