"""`cluster recover-root` with the programs of earlier releases."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import Cluster
from harness.programs import RAMVOLD, assert_error
from harness.releases import get_released_program, requires_releases

pytestmark = requires_releases


def replace_root_majority(cluster):
    names = cluster.get_root_voters()[:3]
    cluster.kill_anchors(*names)
    with ThreadPoolExecutor() as executor:  # Each waits for a root leader until its timeout.
        list(executor.map(cluster.launch_anchor, names))


def create_volume_outside_the_root_majority(cluster):
    root_majority = set(cluster.get_root_voters()[:3])
    for index in range(100):
        name = cluster.create_volume(f"volume-{index}", kind="block", size="1MiB")
        if len(root_majority & set(cluster.get_replica_nodes(name))) < 2:
            cluster.write_volume(name, b"saved")
            return name
    raise AssertionError("each of 100 volumes has its majority on the root majority")


@pytest.fixture
def start_released_cluster(cluster_directory_factory):
    clusters = []

    def start(version):
        program = get_released_program(version, "ramvol")
        clusters.append(Cluster(cluster_directory_factory(), program))
        clusters[-1].start(8, "128MiB")
        return clusters[-1]

    yield start
    for cluster in clusters:
        cluster.stop()


@pytest.mark.long_fault
def test_finalized_cluster_refuses_a_recovery_by_release_0_1_0(start_released_cluster):
    old_cluster = start_released_cluster("0.1.0")
    cluster = old_cluster.use_current_program()
    cluster.run("cluster", "upgrade", "--daemon", RAMVOLD)
    cluster.run("cluster", "upgrade", "--finalize")
    name = create_volume_outside_the_root_majority(cluster)
    replace_root_majority(old_cluster)

    refusal = old_cluster.run("cluster", "recover-root", check=False)

    assert "feature_level=2" in assert_error(refusal, "invalid_argument")
    cluster.run("cluster", "recover-root")
    assert cluster.run_json("status")["feature_level"] == 2
    assert cluster.read_volume(name, 5) == b"saved"


@pytest.mark.long_fault
@pytest.mark.parametrize("is_upgraded", [False, True])
def test_root_of_release_0_2_0_is_recovered(start_released_cluster, is_upgraded):
    old_cluster = start_released_cluster("0.2.0")
    cluster = old_cluster.use_current_program()
    if is_upgraded:
        cluster.run("cluster", "upgrade", "--daemon", RAMVOLD)
    name = create_volume_outside_the_root_majority(cluster)
    replace_root_majority(old_cluster)

    cluster.run("cluster", "recover-root")

    assert cluster.read_volume(name, 5) == b"saved"
    cluster.run("cluster", "upgrade", "--daemon", RAMVOLD)
    cluster.wait_for_volume_state(name, "healthy")
    assert cluster.read_volume(name, 5) == b"saved"
