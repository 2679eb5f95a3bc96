"""A Kubernetes cluster of one node. It changes the whole machine, so it runs only in a guest."""

import json
import os
import ssl
import subprocess
import time
import urllib.error
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

from harness.container_image import write_busybox_image
from harness.programs import run_command

NODE_NAME = "node"
NODE_ADDRESS = "10.9.0.1"
API_URL = "https://127.0.0.1:6443"
API_TOKEN = "administrator"
IMAGE_NAME = "docker.io/library/busybox:1.37"
TIMEOUT_SECONDS = 600
PODS_PATH = "/api/v1/namespaces/default/pods"

CONTAINERD_CONFIG = """version = 2
root = "{directory}/containerd"
[plugins."io.containerd.grpc.v1.cri"]
sandbox_image = "{image_name}"
disable_apparmor = true
cni = {{ bin_dir = "{programs}/debian/usr/lib/cni", conf_dir = "{directory}/cni" }}
"""
POD_NETWORK = {
    "cniVersion": "0.4.0",
    "name": "pods",
    "plugins": [{"type": "ptp", "ipam": {"type": "host-local", "subnet": "10.10.0.0/24"}}],
}
KUBELET_CONFIG = {
    "apiVersion": "kubelet.config.k8s.io/v1beta1",
    "kind": "KubeletConfiguration",
    "authentication": {"webhook": {"enabled": False}, "anonymous": {"enabled": True}},
    "authorization": {"mode": "AlwaysAllow"},
    "containerRuntimeEndpoint": "unix:///run/containerd/containerd.sock",
    "evictionHard": {"memory.available": "1Mi"},
    "imageGCHighThresholdPercent": 100,
    "localStorageCapacityIsolation": False,
    "makeIPTablesUtilChains": False,
    "resolvConf": "",
}
KUBECONFIG = {
    "apiVersion": "v1",
    "kind": "Config",
    "clusters": [{"name": "c", "cluster": {"server": API_URL, "insecure-skip-tls-verify": True}}],
    "users": [{"name": "u", "user": {"token": API_TOKEN}}],
    "contexts": [{"name": "test", "context": {"cluster": "c", "user": "u"}}],
    "current-context": "test",
}


class KubernetesNode:
    """`programs` is the directory of scripts/download-kubernetes. Each process has its log
    in `log_directory`."""

    def __init__(self, programs: Path, directory: Path, log_directory: Path):
        self.programs = programs
        self.directory = directory
        self.log_directory = log_directory
        self.kubeconfig_path = directory / "kubeconfig"
        search_path = f"{programs}/bin:{programs}/debian/usr/bin:{os.environ['PATH']}"
        self.environment = {"PATH": search_path, "KUBECONFIG": str(self.kubeconfig_path)}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self.tls_context.check_hostname = False
        self.tls_context.verify_mode = ssl.CERT_NONE

    def start(self) -> None:
        self._prepare_machine()
        self._start_api_server()
        self._start_containerd()
        self.wait_until(self._is_api_ready, "the API server")
        common_options = (
            f"--kubeconfig={self.kubeconfig_path}", "--leader-elect=false", "--secure-port=0"
        )
        self._start_process("kube-scheduler", *common_options)
        self._start_process("kube-controller-manager", *common_options, "--controllers=daemonset")
        self.start_kubelet()
        self.wait_until(self._is_node_ready, "the node")

    def stop(self) -> None:
        for name in list(self.processes):
            self.kill_process(name)

    def start_kubelet(self) -> None:
        self._start_process(
            "kubelet", f"--config={self._write_json('kubelet.json', KUBELET_CONFIG)}",
            f"--kubeconfig={self.kubeconfig_path}", f"--hostname-override={NODE_NAME}",
            f"--node-ip={NODE_ADDRESS}", "--housekeeping-interval=1m",
        )

    def kill_process(self, name: str) -> None:
        process = self.processes.pop(name)
        process.kill()
        process.wait()

    def run_program(self, *command: object, input_text: str = "") -> None:
        run_command(*command, env=self.environment, input=input_text.encode(), timeout=600)

    def call_api(self, method: str, path: str, body: Any = None) -> Any:
        """Return the decoded response, or None for the status 404."""
        request = urllib.request.Request(
            API_URL + path, method=method, data=None if body is None else json.dumps(body).encode(),
            headers={"Authorization": f"Bearer {API_TOKEN}", "Content-Type": "application/json"},
        )
        try:
            with urllib.request.urlopen(request, context=self.tls_context) as response:
                is_json = response.headers.get_content_type() == "application/json"
                return json.load(response) if is_json else response.read().decode()
        except urllib.error.HTTPError as error:
            if error.code == 404:
                return None
            raise OSError(f"{method} {path}: {error.read().decode()}") from error

    def wait_until(self, get_value: Callable[[], Any], description: str) -> Any:
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not (value := get_value()):
            exited_names = [name for name, child in self.processes.items() if child.poll()]
            assert not exited_names, f"{exited_names} exited; see {self.log_directory}"
            assert time.monotonic() < deadline, f"timeout while waiting for {description}"
            time.sleep(1)
        return value

    def get_pod_uid(self, name: str) -> str:
        return str(self.call_api("GET", f"{PODS_PATH}/{name}")["metadata"]["uid"])

    def get_pod_phase(self, name: str) -> str:
        return str(self.call_api("GET", f"{PODS_PATH}/{name}")["status"]["phase"])

    def wait_for_pod_end(self, name: str) -> str:
        """Return the pod's last phase."""
        self.wait_until(lambda: self.get_pod_phase(name) in ("Succeeded", "Failed"), name)
        return self.get_pod_phase(name)

    def read_pod_log(self, name: str) -> str:
        paths = sorted(Path("/var/log/pods").glob(f"*_{self.get_pod_uid(name)}/*/*.log"))
        lines = [line for path in paths for line in path.read_text().splitlines(keepends=True)]
        return "".join(line.split(" ", 3)[3] for line in lines)

    def list_event_messages(self, pod_name: str) -> list[str]:
        query = f"fieldSelector=involvedObject.name={pod_name}"
        events = self.call_api("GET", f"/api/v1/namespaces/default/events?{query}")
        return [event["message"] for event in events["items"]]

    def _write_json(self, name: str, content: Any) -> Path:
        path = self.directory / name
        path.parent.mkdir(exist_ok=True)
        path.write_text(json.dumps(content))
        return path

    def _start_process(self, name: str, *arguments: str) -> None:
        with (self.log_directory / f"{name}.log").open("a") as log:
            self.processes[name] = subprocess.Popen(
                [name, *arguments], env=self.environment, stdout=log, stderr=log
            )

    def _prepare_machine(self) -> None:
        self.run_program("mount", "--mkdir", "-t", "tmpfs", "tmpfs", "/var/lib/kubelet")
        self.run_program("mount", "--make-rshared", "/")
        # systemd mounts all of /run with noexec, but the guest runs a program from there.
        self.run_program("mount", "--mkdir", "-t", "tmpfs", "-onoexec", "tmpfs", "/run/ramvol-csi")
        self.run_program("hostname", NODE_NAME)
        os.symlink("fd/0", "/dev/stdin")
        self.run_program("modprobe", "veth")
        self.run_program("ip", "address", "add", f"{NODE_ADDRESS}/32", "dev", "lo")
        self._write_json("kubeconfig", KUBECONFIG)

    def _start_api_server(self) -> None:
        key_path = self.directory / "service-account.key"
        self.run_program("openssl", "ecparam", "-genkey", "-name", "prime256v1", "-out", key_path)
        (self.directory / "tokens.csv").write_text(f"{API_TOKEN},admin,1,system:masters\n")
        self._start_process("etcd", f"--data-dir={self.directory}/etcd")
        self._start_process(
            "kube-apiserver", "--etcd-servers=http://127.0.0.1:2379", "--allow-privileged",
            f"--cert-dir={self.directory}", f"--token-auth-file={self.directory}/tokens.csv",
            f"--advertise-address={NODE_ADDRESS}", "--service-cluster-ip-range=10.11.0.0/24",
            "--service-account-issuer=test", f"--service-account-key-file={key_path}",
            f"--service-account-signing-key-file={key_path}",
            "--enable-priority-and-fairness=false",
            "--disable-admission-plugins=ServiceAccount,TaintNodesByCondition",
        )

    def _start_containerd(self) -> None:
        config_path = self.directory / "containerd.toml"
        config_path.write_text(CONTAINERD_CONFIG.format(
            directory=self.directory, programs=self.programs, image_name=IMAGE_NAME
        ))
        self._write_json("cni/pods.conflist", POD_NETWORK)
        self._start_process("containerd", f"--config={config_path}")
        archive_path = self.directory / "image.tar"
        write_busybox_image(self.programs / "debian/bin/busybox", [IMAGE_NAME], archive_path)
        self.wait_until(Path("/run/containerd/containerd.sock").exists, "containerd")
        self.run_program("ctr", "--namespace=k8s.io", "images", "import", archive_path)

    def _is_api_ready(self) -> bool:
        try:
            return bool(self.call_api("GET", "/readyz"))
        except OSError:
            return False

    def _is_node_ready(self) -> bool:
        node = self.call_api("GET", f"/api/v1/nodes/{NODE_NAME}")
        conditions = node["status"].get("conditions", []) if node else []
        return any(entry["type"] == "Ready" and entry["status"] == "True" for entry in conditions)
