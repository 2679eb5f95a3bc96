"""`volume clone`, `volume update`, `cache list` and `cache delete`, and usage in `volume list`."""

import datetime
import os

from harness.front_ends import mount_volume
from harness.programs import assert_error
from harness.waiting import wait_until

MIB = 1 << 20


def list_volumes(cluster):
    return {volume["name"]: volume for volume in cluster.run_json("volume", "list")}


def get_reserved_bytes(cluster):
    return sum(node["reserved_bytes"] for node in cluster.list_nodes())


def create_parent(cluster, name="parent"):
    data = os.urandom(MIB)
    with mount_volume(cluster, cluster.create_volume(name)) as mount:
        (mount.path / "file").write_bytes(data)
    cluster.run("volume", "seal", name)
    return data


def test_deleted_parent_remains_until_its_last_clone_is_deleted(cluster):
    create_parent(cluster)
    clone = cluster.run_json("volume", "clone", "parent", "clone", "--near", "node-2")
    cluster.run("volume", "clone", "parent", "small", "--size", "8MiB", "--ttl", "1h")
    assert clone["size_bytes"] == 64 * MIB
    info = cluster.get_volume_info("clone")
    assert (info["layers"], info["leader"], info["sealed"]) == (["parent"], "node-2", False)
    assert MIB <= info["used_bytes"] < 2 * MIB and info["stored_bytes"] == 4096
    # The sealed parent reserves only its pages.
    wait_until(lambda: get_reserved_bytes(cluster) < 3 * 76 * MIB, "the parent had shrunk")

    cluster.run("volume", "delete", "parent", "small")
    volumes = list_volumes(cluster)
    (layer_name,) = volumes["clone"]["layers"]
    assert set(volumes) == {"clone", layer_name} and volumes[layer_name]["deleted"]
    assert_error(cluster.run("volume", "info", "parent", check=False), "not_found")
    cluster.create_volume("parent")

    cluster.run("volume", "delete", "parent", "clone")
    wait_until(lambda: get_reserved_bytes(cluster) == 0, "every reservation had ended")
    assert list_volumes(cluster) == {}


def test_refused_requests_change_nothing(cluster):
    create_parent(cluster)
    cluster.create_volume("open")
    cluster.run("volume", "seal", cluster.create_volume("disk", kind="block"))
    job = cluster.use_token("parent")
    volumes = {name: volume["size_bytes"] for name, volume in list_volumes(cluster).items()}

    for view, command, error_name in [
        (cluster, "volume clone absent new", "not_found"),
        (cluster, "volume clone open new", "invalid_argument"),
        (cluster, "volume clone disk new", "invalid_argument"),
        (cluster, "volume clone parent open", "already_exists"),
        (cluster, "volume clone parent a/b", "invalid_argument"),
        (cluster, "volume clone parent new --size 0", "invalid_argument"),
        (cluster, "volume clone parent new --size 1MiB", "invalid_argument"),
        (cluster, "volume clone parent new --size 1GiB", "no_space"),
        (cluster, "volume clone parent new --ttl 0", "invalid_argument"),
        (cluster, "volume clone parent new --near node-9", "not_found"),
        (cluster, "volume update open", "invalid_argument"),
        (cluster, "volume update absent --size 1GiB", "not_found"),
        (cluster, "volume update open --size 8MiB", "invalid_argument"),
        (cluster, "volume update open --size 2TiB", "invalid_argument"),
        (cluster, "volume update open --size 1GiB --ttl 1h", "no_space"),
        (cluster, "volume update open --ttl 1ms", "invalid_argument"),
        (cluster, "volume update parent --size 128MiB", "read_only"),
        (cluster, "cache delete absent/key", "not_found"),
        (cluster, "cache delete /key", "invalid_argument"),
        (cluster, "cache delete " + "k" * 129, "invalid_argument"),
        (job, "volume clone parent new", "permission_denied"),
        (job, "volume update parent --ttl 1s", "permission_denied"),
        (job, "cache list", "permission_denied"),
    ]:
        assert_error(view.run(*command.split(), check=False), error_name)
    assert_error(cluster.run("volume", "clone", "", "new", check=False), "invalid_argument")

    assert cluster.run_json("cache", "list") == []
    assert {
        name: volume["size_bytes"]
        for name, volume in list_volumes(cluster).items()
        if volume["ttl_seconds"] is None
    } == volumes


def test_update_grows_a_volume_and_changes_its_ttl(cluster):
    cluster.create_volume("disk", "--ttl", "1h", kind="block", size=MIB)
    job = cluster.use_token("disk")
    assert_error(job.run("write", "disk", "--offset", MIB, input=b"x", check=False),
                 "invalid_argument")

    cluster.run("volume", "update", "disk", "--size", "2MiB", "--ttl", "0s")
    cluster.kill_daemons(*cluster.get_replica_nodes("disk"))

    job.write_volume("disk", b"grown", offset=MIB)
    assert cluster.read_volume("disk", 5, offset=MIB) == b"grown"
    info = cluster.get_volume_info("disk")
    assert (info["size_bytes"], info["ttl_seconds"]) == (2 * MIB, None)
    assert cluster.run_json("volume", "update", "disk", "--ttl", "2h")["ttl_seconds"] == 7200
    assert cluster.get_volume_info("disk")["ttl_seconds"] == 7200


def test_list_and_status_show_the_usage_of_a_mounted_volume(cluster):
    def list_nearly_full_names():
        return [volume["name"] for volume in cluster.run_json("status")["nearly_full_volumes"]]

    with mount_volume(cluster, cluster.create_volume("files", size="32MiB")) as mount:
        (mount.path / "small").write_bytes(bytes(MIB))
        volume = list_volumes(cluster)["files"]
        assert MIB <= volume["used_bytes"] < 2 * MIB
        now = datetime.datetime.now(datetime.timezone.utc)
        assert abs(now - datetime.datetime.fromisoformat(volume["last_used"])).total_seconds() < 60
        assert list_nearly_full_names() == []

        (mount.path / "large").write_bytes(bytes(28 * MIB))
        wait_until(lambda: list_nearly_full_names() == ["files"], "the volume was nearly full")
        assert b"Nearly full" in cluster.run("status").stdout

        cluster.run("volume", "update", "files", "--size", "64MiB")
        wait_until(lambda: not list_nearly_full_names(), "the volume had space")


def test_used_bytes_count_allocated_pages(cluster):
    def get_used_mib():
        return cluster.get_volume_info("files")["used_bytes"] // MIB

    # Beside a writer, the replicas read its usage record once in each heartbeat interval.
    with mount_volume(cluster, cluster.create_volume("files")) as mount:
        (mount.path / "written").write_bytes(bytes(2 * MIB))
        with open(mount.path / "allocated", "wb") as file:
            os.posix_fallocate(file.fileno(), 0, 8 * MIB)
        wait_until(lambda: get_used_mib() == 10, "both files counted")
        (mount.path / "allocated").unlink()
        (mount.path / "written").touch()
        wait_until(lambda: get_used_mib() == 2, "only the written file counted")


def test_used_bytes_omit_a_deleted_file_after_a_writer_without_changes(cluster):
    directory = cluster.make_path("mount")
    run = ("run", "--volume", f"files:{directory}", "--size", "64MiB", "--async", "--")
    cluster.run(*run, "dd", "if=/dev/urandom", f"of={directory}/file", "bs=4k", "count=5120",
                "oflag=dsync")
    cluster.run(*run, "rm", directory / "file")
    cluster.run("volume", "seal", "files")

    wait_until(lambda: cluster.get_volume_info("files")["used_bytes"] < 2 * MIB, "it was counted")
    cluster.run("volume", "clone", "files", "clone", "--size", "8MiB")


def test_used_bytes_of_a_sealed_volume_omit_a_file_that_was_unlinked_while_open(cluster):
    directory = cluster.make_path("mount")
    script = "dd if=/dev/urandom of=$0 bs=1M count=20 conv=fsync; exec 3<$0; rm $0"
    cluster.run("run", "--volume", f"files:{directory}", "--size", "64MiB", "--async", "--seal",
                "--", "sh", "-ec", script, directory / "file")

    assert cluster.get_volume_info("files")["used_bytes"] < 2 * MIB
    cluster.run("volume", "clone", "files", "clone", "--size", "8MiB")


def test_creation_after_a_seal_gets_the_released_reservation(start_cluster):
    cluster = start_cluster(3)
    size = cluster.list_nodes()[0]["capacity_bytes"] * 2 // 3 // MIB * MIB
    directory = cluster.make_path("mount")
    for index in range(2):
        cluster.run("volume", "seal", cluster.create_volume(f"sealed-{index}", size=size))
        volume = f"job-{index}:{directory}"
        cluster.run("run", "--seal", "--size", size, "--volume", volume, "--", "true")
    cluster.create_volume("last", size=size)


def test_token_reads_the_layers_of_its_clone_without_the_root(cluster):
    data = create_parent(cluster)
    cluster.run("volume", "clone", "parent", "clone")
    job = cluster.use_token("clone", "--read-only")
    cluster.run("volume", "verify", "parent")  # Every replica has then applied the seal.
    parent_nodes = cluster.get_replica_nodes("parent")
    cluster.run("volume", "delete", "parent")
    # Three of five nodes have each volume, so at least one has both.
    running_names = sorted(cluster.get_replica_nodes("clone"), key=parent_nodes.count)[1:]
    paused_names = [name for name in cluster.anchors if name not in running_names]

    with cluster.pause_daemons(*paused_names):  # The root group has no majority.
        with mount_volume(job, "clone", "--read-only") as mount:
            assert (mount.path / "file").read_bytes() == data


def test_salvage_of_a_clone_also_copies_its_lost_layer(start_cluster):
    cluster = start_cluster(7)
    data = create_parent(cluster)
    cluster.run("volume", "clone", "parent", "clone")
    with mount_volume(cluster, "clone") as mount:
        (mount.path / "own").write_text("own")
    parent_nodes = cluster.get_replica_nodes("parent")
    cluster.run("volume", "verify", "parent")  # Every replica has then applied the seal.
    lost_names = sorted(parent_nodes, key=cluster.get_replica_nodes("clone").count)[:2]
    cluster.kill_anchors(*lost_names)
    for name in lost_names:
        cluster.start_node(name)
    cluster.wait_for_volume_state("clone", "lost")
    directory = cluster.make_path("mount")
    assert_error(cluster.run("run", "--volume", f"clone:{directory}", "--", "true", check=False),
                 "lost")

    for name in ("clone", "parent"):  # An operator keeps them until the salvage.
        cluster.run("volume", "update", name, "--ttl", "0s")
    cluster.run("volume", "salvage", "clone", "copy")
    cluster.run("volume", "delete", "clone", "parent")

    with mount_volume(cluster, "copy") as mount:
        assert (mount.path / "file").read_bytes() == data
        assert (mount.path / "own").read_text() == "own"
    volumes = list_volumes(cluster)
    assert set(volumes) == {"copy", *volumes["copy"]["layers"]} and len(volumes) == 2
    assert volumes["copy"]["possibly_incomplete"]
