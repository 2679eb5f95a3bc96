"""The CSI driver through its gRPC socket. test_kubernetes.py runs it under a kubelet."""

import errno
import json
import os
import signal
import socket
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.csi_driver import CsiDriver, create_tenant_token
from harness.processes import wait_for_exit
from harness.programs import assert_error, run_command
from harness.waiting import wait_until

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="the driver needs root")

SIZE = "size=64MiB"
CONFIRMATION_MESSAGE = b"\xff"


@pytest.fixture
def driver(start_cluster):
    cluster = start_cluster(3)
    driver = CsiDriver(cluster, create_tenant_token(cluster, "red"))
    driver.start()
    yield driver
    driver.unmount_all()
    assert os.listdir(driver.state_directory) == []


def run_as_user(user_id, directory, script, **options):
    """Only root can reach `directory`, so the user starts inside it, as a container does."""
    return run_command("sh", "-ec", script, cwd=directory, user=user_id, group=user_id,
                       extra_groups=[], **options)


def publish_volumes(control_directory, *names):
    return run_command(control_directory / "publish", *names, check=False)


def list_volume_names(driver):
    volumes = driver.cluster.use_tenant("red").run_json("volume", "list")
    return [volume["name"] for volume in volumes]


def assert_errno(error_number, action):
    with pytest.raises(OSError) as error:
        action()
    assert error.value.errno == error_number


def test_pod_publishes_across_a_restart_of_the_driver(driver):
    cache_attributes = {"cache": "deps", "options": f"{SIZE},required"}
    cache = driver.mount_volume("a", "cache", **cache_attributes)
    output = driver.mount_volume("a", "out", output="build", options=SIZE)
    control = driver.mount_volume("a", "control", control="true")
    run_as_user(1000, cache, "echo cached > file")
    run_as_user(1000, output, "echo built > file")
    driver.restart()
    assert driver.mount_volume("a", "cache", **cache_attributes) == cache
    assert driver.request_mount(cache, {"cache": "other"})[0] == "ALREADY_EXISTS"
    assert_errno(errno.EROFS, lambda: (control / "file").touch())
    assert_error(publish_volumes(control, "absent"), "not_found")
    for _ in range(2):
        assert publish_volumes(control, "out", "cache").returncode == 0
    assert json.loads((control / "cache.json").read_text())["published"] is True

    # A restarted kubelet repeats the call, which must not give the pod a new, empty output.
    driver.mount_volume("a", "out", output="build", options=SIZE)
    assert_errno(errno.ENOTCONN, lambda: (output / "late").touch())
    driver.unmount_all()
    driver.unmount_volume(output)

    reader = driver.mount_volume("b", "in", readonly=True, volume="build")
    assert run_as_user(2000, reader, "cat file").stdout == b"built\n"
    cache = driver.mount_volume("b", "cache", readonly=True, cache="new,deps", cacheTimeout="1m")
    assert run_as_user(2000, cache, "cat file").stdout == b"cached\n"
    control = driver.mount_volume("b", "control", control="true")
    assert json.loads((control / "cache.json").read_text())["restored_key"] == "deps"
    for directory in (reader, cache):
        assert_errno(errno.EROFS, (directory / "new").touch)


def test_shared_volume_has_one_writer_and_current_readers(driver):
    writer = driver.mount_volume("a", "v", volume="shared", options=SIZE, user="1000:1001")
    assert (writer.stat().st_uid, writer.stat().st_gid) == (1000, 1001)
    readers = [driver.mount_volume("b", "v", readonly=True, volume="shared"),
               driver.mount_volume("c", "v", volume="shared", options="ro,lease")]
    for text in ("first", "second"):
        (writer / "file").write_text(text)
        assert [(reader / "file").read_text() for reader in readers] == [text, text]
    code, message = driver.request_mount(driver.get_target("d", "v"), {"volume": "shared"})
    assert code == "FAILED_PRECONDITION" and message.startswith("busy:")
    process = driver.get_mount_process("a", "v")
    assert process.environ() == {} and "ramvol1_" not in str(process.cmdline())
    driver.restart()
    driver.unmount_volume(writer)
    assert (driver.mount_volume("d", "v", volume="shared") / "file").read_text() == "second"


def test_attributes_set_the_options_of_run(driver):
    target = driver.get_target("a", "v")
    assert driver.request_mount(target, {"volume": "v", "noCreate": "true"})[0] == "NOT_FOUND"
    assert "nowhere" in driver.request_mount(target, {"volume": "v", "near": "nowhere"})[1]
    directories = [driver.mount_volume("a", "kept", volume="kept", options=SIZE, mode="async"),
                   driver.mount_volume("a", "scratch", volume="scratch", options=SIZE, rm="true")]
    for directory in directories:
        (directory / "file").write_text("data")
        driver.unmount_volume(directory)
    assert list_volume_names(driver) == ["kept"]
    assert (driver.mount_volume("b", "v", True, volume="kept") / "file").read_text() == "data"


def test_partial_output_is_never_published(driver):
    control = driver.mount_volume("a", "control", control="true")
    outputs = {name: driver.mount_volume("a", name, output=name, options=SIZE)
               for name in ("unrequested", "open", "crashed", "taken")}
    for directory in outputs.values():
        (directory / "file").write_text("partial")
    driver.unmount_volume(outputs["unrequested"])

    with (outputs["open"] / "file").open("a"):
        assert "open or mapped" in assert_error(publish_volumes(control, "open"), "busy")
    # A client that was killed with the writer can still have its socket, but cannot answer.
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as client:
        directory = os.open(control, os.O_PATH)
        client.connect(f"/proc/self/fd/{directory}/open.socket")
        os.close(directory)
        assert client.recv(4096) == CONFIRMATION_MESSAGE
        client.shutdown(socket.SHUT_WR)
        assert b"cancelled" in client.recv(4096)

    process = driver.get_mount_process("a", "crashed")
    process.send_signal(signal.SIGKILL)
    wait_for_exit([process])
    driver.mount_volume("a", "crashed", output="crashed", options=SIZE)
    result = publish_volumes(control, "crashed", "open")
    assert result.returncode == 1 and b"has published nothing" in result.stderr

    driver.cluster.use_tenant("red").create_volume("taken")
    for _ in range(2):
        assert_error(publish_volumes(control, "taken"), "already_exists")
    assert [name for name in list_volume_names(driver) if name in outputs] == ["taken"]
    (outputs["open"] / "file").write_text("complete")
    assert publish_volumes(control, "open").returncode == 0
    assert (driver.mount_volume("b", "in", True, volume="open") / "file").read_text() == "complete"


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM])
def test_end_of_the_driver_during_a_mount_is_recovered(driver, signal_number):
    target = driver.get_target("a", "in")
    attributes = {"volume": "late", "options": "ro", "wait": "1m"}
    with ThreadPoolExecutor(1) as executor:
        first_call = executor.submit(driver.request_mount, target, attributes)
        wait_until((driver.state_directory / "a/volumes/in/client.toml").exists, "the mount waited")
        assert driver.request_mount(target, attributes)[0] == "ABORTED"
        process = driver.get_mount_process("a", "in")
        driver.restart(signal_number)
        assert first_call.result()[0] in ("UNAVAILABLE", "CANCELLED")
    driver.unmount_volume(target)
    wait_for_exit([process])


def test_bad_attributes_are_refused_and_leave_nothing(driver):
    target = driver.get_target("a", "v")
    for attributes, expected_text in [
        ({}, "exactly one of"),
        ({"volume": "v", "cache": "k"}, "exactly one of"),
        ({"volume": "v", "tenant": "default"}, 'attribute="tenant": it is not one of'),
        ({"volume": "v:/etc"}, "has a colon"),
        ({"volume": "../v"}, "../v"),
        ({"cache": "k", "options": "ro"}, '"ro" is not one of'),
        ({"volume": "v", "user": "root"}, "is not UID:GID"),
        ({"volume": "v", "wait": "1h"}, "exceeds the limit"),
        ({"volume": "v", "near": "n" * 70_000}, "exceed the limit"),
        ({"control": "true", "volume": "v"}, "excludes all other attributes"),
        ({"volume": "v", "mode": driver.token}, "<redacted>"),
    ]:
        code, message = driver.request_mount(target, attributes)
        assert code == "INVALID_ARGUMENT" and expected_text in message, attributes
        assert os.listdir(driver.state_directory) == [] and not target.exists()
    assert "excludes readOnly" in driver.request_mount(target, {"output": "o"}, readonly=True)[1]
    assert "POD_UID" in driver.request_mount(driver.directory / "other", {"volume": "v"})[1]
    assert list_volume_names(driver) == []
    assert driver.token.strip() not in driver.log_path.read_text()


def test_pod_has_only_the_rights_of_its_token(driver, start_cluster):
    cluster = driver.cluster
    target = driver.get_target("a", "v")
    cluster.create_volume("operator")
    cluster_secret = (cluster.directory / "secret").read_text()
    assert "RAMVOL_CONFIG" in driver.process.environ()
    for secrets in ({}, {"token": cluster_secret}, {"token": cluster.create_token("operator")}):
        code, message = driver.request_mount(target, {"volume": "operator"}, secrets=secrets)
        assert code == "PERMISSION_DENIED"
        assert cluster_secret.strip() not in message + driver.log_path.read_text()
    assert driver.request_mount(target, {"volume": "operator"}, readonly=True)[0] == "NOT_FOUND"

    # The addresses in a token are not contacted, even if a cluster there would accept it.
    other_cluster = start_cluster(3)
    secrets = {"token": create_tenant_token(other_cluster, "red")}
    code, _ = driver.request_mount(target, {"volume": "v", "options": SIZE}, secrets=secrets)
    assert code != "OK"
    assert other_cluster.use_tenant("red").run_json("volume", "list") == []
