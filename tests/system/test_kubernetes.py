"""Pods with the packaged CSI driver and manifests under a real kubelet: `make test-kubernetes`."""

import contextlib
import os
import shutil
import tempfile
from pathlib import Path

import psutil
import pytest
import yaml

from harness.cluster import Cluster
from harness.csi_driver import create_tenant_token, get_seed_list
from harness.guest import requires_guest
from harness.kubernetes_node import IMAGE_NAME, NODE_NAME, PODS_PATH, KubernetesNode
from harness.programs import BUILD_DIRECTORY, run_command

PROGRAM_DIRECTORY = os.environ.get("RAMVOL_KUBERNETES_DIRECTORY")
MANIFEST_DIRECTORY = Path("/usr/share/ramvol/kubernetes")
SIZE = "size=64MiB"
# A script waits here until the test creates the file through resume_pod().
WAIT_SCRIPT = "echo waiting; until test -e /signal/resume; do sleep 1; done"

pytestmark = [
    requires_guest, pytest.mark.skipif(not PROGRAM_DIRECTORY, reason="needs make test-kubernetes")
]


@pytest.fixture(scope="module")
def cluster():
    for package_path in BUILD_DIRECTORY.glob("ramvol*_*.deb"):
        run_command("dpkg-deb", "--extract", package_path, "/", timeout=600)
    cluster = Cluster(Path(tempfile.mkdtemp()), Path("/usr/bin/ramvol"))
    cluster.start(3, "1GiB")
    yield cluster
    cluster.stop()
    cluster.assert_no_crash()


@pytest.fixture(scope="module")
def node(cluster):
    """Follows the installation in docs/kubernetes.md."""
    log_directory = Path("/run/shared")
    node = KubernetesNode(Path(PROGRAM_DIRECTORY), Path(tempfile.mkdtemp()), log_directory)
    token = create_tenant_token(cluster, "red")
    node.start()
    node.run_program("kubectl", "label", "node", NODE_NAME, "ramvol-csi=true")
    node.run_program("kubectl", "create", "configmap", "ramvol-csi", "--namespace=kube-system",
                     f"--from-literal=seeds={get_seed_list(cluster)}")
    node.run_program("kubectl", "apply", "--filename", MANIFEST_DIRECTORY / "driver.yaml")
    node.run_program("kubectl", "create", "secret", "generic", "ramvol",
                     "--from-file=token=/dev/stdin", input_text=token)
    wait_for_driver(node)
    yield node
    node.stop()
    shutil.copytree("/var/log/pods", log_directory / "pods")
    for log_path in log_directory.rglob("*.log"):
        assert token.strip() not in log_path.read_text(errors="replace"), log_path


@pytest.fixture(autouse=True)
def check_cleanup(node):
    yield
    node.call_api("DELETE", f"{PODS_PATH}?gracePeriodSeconds=1")
    node.wait_until(lambda: not node.call_api("GET", PODS_PATH)["items"], "the pods' deletion")
    node.wait_until(lambda: not os.listdir("/run/ramvol-csi"), "the removal of the driver's state")
    assert not list(Path("/sys/fs/cgroup/ramvol-csi").glob("*/"))
    assert "fuse.ramvol" not in Path("/proc/self/mountinfo").read_text()


def find_driver():
    """psutil.process_iter() would keep the name that the process had before its exec."""
    for pid in psutil.pids():
        with contextlib.suppress(OSError):
            if os.readlink(f"/proc/{pid}/exe") == "/usr/bin/ramvol-csi":
                return psutil.Process(pid)
    return None


def wait_for_driver(node, previous_driver=None):
    node.wait_until(lambda: find_driver() not in (None, previous_driver), "a new driver")
    path = f"/apis/storage.k8s.io/v1/csinodes/{NODE_NAME}"
    node.wait_until(lambda: node.call_api("GET", path)["spec"]["drivers"], "the registration")


def kill_driver_cgroup(node):
    driver = find_driver()
    cgroup = Path(f"/proc/{driver.pid}/cgroup").read_text().strip().removeprefix("0::")
    Path(f"/sys/fs/cgroup{cgroup}").parent.joinpath("cgroup.kill").write_text("1")
    wait_for_driver(node, driver)


def replace_driver_pod(node):
    """As an upgrade does: the programs are replaced by new files, and then the pod."""
    driver = find_driver()
    run_command("dpkg-deb", "--extract", *BUILD_DIRECTORY.glob("ramvol-csi_*.deb"), "/")
    node.run_program("kubectl", "rollout", "restart", "daemonset", "ramvol-csi", "-nkube-system")
    wait_for_driver(node, driver)


def restart_kubelet(node, volume_count):
    """Return once the new kubelet has repeated its calls for the volumes of the running pods."""
    def count_mounts():
        paths = Path("/var/log/pods").glob("kube-system_ramvol-csi-*/*/*.log")
        return max(paths, key=os.path.getmtime).read_text().count("] mount target_path=")

    expected_count = count_mounts() + volume_count
    node.kill_process("kubelet")
    node.start_kubelet()
    node.wait_until(lambda: count_mounts() >= expected_count, "the kubelet's repeated calls")


def make_volume(name, read_only=False, secret_name="ramvol", **attributes):
    source = {"driver": "ramvol", "readOnly": read_only, "volumeAttributes": attributes}
    if secret_name:
        source["nodePublishSecretRef"] = {"name": secret_name}
    return {"name": name, "csi": source}


def create_pod(node, name, script, *volumes, user_id=1000, further_mounts=()):
    """The pod has no privilege. Each volume is on /NAME."""
    volumes = [*volumes, make_volume("control", secret_name=None, control="true"),
               {"name": "signal", "emptyDir": {}}]
    container = {
        "name": "main",
        "image": IMAGE_NAME,
        "command": ["sh", "-ec", script],
        "volumeMounts": [
            *({"name": entry["name"], "mountPath": f"/{entry['name']}"} for entry in volumes),
            *further_mounts,
        ],
        "securityContext": {
            "runAsUser": user_id,
            "allowPrivilegeEscalation": False,
            "capabilities": {"drop": ["ALL"]},
            "seccompProfile": {"type": "RuntimeDefault"},
        },
    }
    spec = {"restartPolicy": "Never", "containers": [container], "volumes": volumes}
    node.call_api("POST", PODS_PATH, {"metadata": {"name": name}, "spec": spec})


def wait_for_script(node, name):
    node.wait_until(lambda: "waiting" in node.read_pod_log(name), f"the script of pod={name}")


def resume_pod(node, name):
    uid = node.get_pod_uid(name)
    Path(f"/var/lib/kubelet/pods/{uid}/volumes/kubernetes.io~empty-dir/signal/resume").touch()


def wait_for_success(node, name):
    """Return the pod's log."""
    assert node.wait_for_pod_end(name) == "Succeeded", node.read_pod_log(name)
    return node.read_pod_log(name)


def list_names(cluster, kind, field):
    return {entry[field] for entry in cluster.use_tenant("red").run_json(kind, "list")}


def test_examples_restore_a_cache_and_pass_on_an_output(node):
    build, test = (yaml.safe_load((MANIFEST_DIRECTORY / f"example-{name}.yaml").read_text())
                   for name in ("build", "test"))
    # An emulated CPU can exceed the default timeout.
    build["spec"]["volumes"][0]["csi"]["volumeAttributes"]["cacheTimeout"] = "1m"
    node.call_api("POST", PODS_PATH, test)
    node.call_api("POST", PODS_PATH, build)
    assert wait_for_success(node, "test") == "1\n"
    wait_for_success(node, "build")
    for name, pod in (("second-build", build), ("second-test", test)):
        node.call_api("POST", PODS_PATH, {**pod, "metadata": {"name": name}})
        log = wait_for_success(node, name)
    assert log == "2\n"


def test_mounts_outlive_the_driver_and_a_daemon(node, cluster):
    create_pod(
        node, "writer",
        "exec 3> /out/list; seq 20000 >&3; echo cached > /cache/file; echo first > /shared/file;"
        f"{WAIT_SCRIPT}; seq 20001 40000 >&3; exec 3>&-; echo second > /shared/file;"
        "/control/publish out cache; /control/publish out",
        make_volume("out", output="list", options=SIZE),
        make_volume("cache", cache="deps", options=f"{SIZE},required"),
        make_volume("shared", volume="shared", options=SIZE),
    )
    wait_for_script(node, "writer")
    create_pod(
        node, "reader",
        f"cat /plain/file /leased/file; {WAIT_SCRIPT}; cat /plain/file /leased/file;"
        "touch /plain/new 2>&1 || true",
        make_volume("plain", read_only=True, volume="shared"),
        make_volume("leased", volume="shared", options="ro,lease"),
        user_id=2000,
    )
    wait_for_script(node, "reader")
    limit_path = Path("/sys/fs/cgroup/ramvol-csi", node.get_pod_uid("writer"), "memory.max")
    assert int(limit_path.read_text()) == 4 << 30
    kill_driver_cgroup(node)
    replace_driver_pod(node)
    cluster.kill_daemons(cluster.use_tenant("red").get_leader("shared"))
    resume_pod(node, "writer")
    wait_for_success(node, "writer")
    resume_pod(node, "reader")
    assert wait_for_success(node, "reader") == (
        "first\nfirst\nwaiting\nsecond\nsecond\ntouch: /plain/new: Read-only file system\n"
    )
    create_pod(
        node, "consumer", "seq 40000 | cmp - /in/list; cat /cache/file",
        make_volume("in", read_only=True, volume="list"),
        make_volume("cache", cache="deps", options="required,no-save"),
        user_id=3000,
    )
    assert wait_for_success(node, "consumer") == "cached\n"


def test_restarted_kubelet_keeps_published_and_unpublished_outputs(node):
    create_pod(
        node, "writer",
        "echo 1 > /early/file; echo 2 > /sub/file; echo 3 > /late/inner/file2;"
        f"/control/publish early; {WAIT_SCRIPT}; /control/publish early late",
        make_volume("early", output="early", options=SIZE),
        make_volume("late", output="late", options=SIZE),
        further_mounts=[{"name": "late", "mountPath": "/sub", "subPath": "directory"},
                        {"name": "early", "mountPath": "/late/inner"}],
    )
    wait_for_script(node, "writer")
    restart_kubelet(node, volume_count=3)
    resume_pod(node, "writer")
    wait_for_success(node, "writer")
    create_pod(
        node, "reader", "cat /early/file /late/directory/file /early/file2",
        *(make_volume(name, read_only=True, volume=name) for name in ("early", "late")),
    )
    assert wait_for_success(node, "reader") == "1\n2\n3\n"


def test_failed_evicted_and_writing_pods_publish_nothing(node, cluster):
    scripts = {
        "failed": "false; /control/publish out cache",
        "silent": "true",
        "writing": "exec 3> /out/open; /control/publish out cache",
        "evicted": f"{WAIT_SCRIPT}; /control/publish out cache",
    }
    for name, script in scripts.items():
        create_pod(
            node, name, f"echo partial | tee /out/file > /cache/file; {script}",
            make_volume("out", output=name, options=SIZE),
            make_volume("cache", cache=name, options=f"{SIZE},required"),
        )
    phases = [node.wait_for_pod_end(name) for name in ("failed", "silent", "writing")]
    assert phases == ["Failed", "Succeeded", "Failed"]
    assert node.read_pod_log("writing").startswith("busy:")
    wait_for_script(node, "evicted")
    eviction = {"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": "evicted"},
                "deleteOptions": {"gracePeriodSeconds": 1}}
    node.call_api("POST", f"{PODS_PATH}/evicted/eviction", eviction)
    node.wait_until(lambda: not os.listdir("/run/ramvol-csi"), "the end of all mounts")
    names = list_names(cluster, "volume", "name") | list_names(cluster, "cache", "key")
    assert not names & set(scripts)


def test_events_name_the_cause_of_a_refused_mount(node):
    cases = {
        "attribute": (make_volume("v", volume="v", size="1GiB"), 'attribute="size": it is not'),
        "secret": (make_volume("v", secret_name=None, volume="v"), "needs a nodePublishSecretRef"),
        "absent": (make_volume("v", read_only=True, volume="absent"), "not_found:"),
    }
    for name, (volume, _) in cases.items():
        create_pod(node, name, "true", volume)
    for name, (_, text) in cases.items():
        node.wait_until(lambda: text in "".join(node.list_event_messages(name)), f"{text!r}")
        assert node.get_pod_phase(name) == "Pending"
