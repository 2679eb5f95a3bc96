"""`cluster recover-root` with the programs of the previous release."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.programs import RAMVOLD, assert_error
from harness.releases import (
    MAX_FEATURE_LEVEL, requires_releases, run_released_cluster, use_released_program
)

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
def old_cluster(cluster_directory_factory, release):
    with run_released_cluster(cluster_directory_factory(), 8, "128MiB", release) as cluster:
        yield cluster


@pytest.mark.long_fault
def test_recovery_by_an_earlier_release_keeps_the_feature_level(old_cluster):
    """Release 0.3.0 cannot fence the old root, and is refused."""
    cluster = old_cluster.use_current_program()
    cluster.run("cluster", "upgrade", "--daemon", RAMVOLD)
    cluster.run("cluster", "upgrade", "--finalize")
    name = create_volume_outside_the_root_majority(cluster)
    replace_root_majority(old_cluster)

    result = use_released_program(cluster, "0.3.0").run("cluster", "recover-root", check=False)
    assert f"feature_level={MAX_FEATURE_LEVEL}" in assert_error(result, "invalid_argument")
    old_cluster.run("cluster", "recover-root")

    assert cluster.run_json("status")["feature_level"] == MAX_FEATURE_LEVEL
    assert cluster.read_volume(name, 5) == b"saved"


@pytest.mark.long_fault
@pytest.mark.parametrize("is_upgraded", [False, True])
def test_root_of_the_previous_release_is_recovered(old_cluster, is_upgraded):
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
