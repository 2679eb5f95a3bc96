"""The open bugs of the root group's recovery, and of drains."""

import pytest

from harness.known_issues import mark_known_issue, run_disabled_test


@mark_known_issue("no tombstone covers a deleted volume that remains as a layer")
def test_deletion_of_a_layer_with_silent_nodes():
    run_disabled_test("sim_test", "*.DISABLED_KeepsTheDeletionOfALayerWithSilentNodes/*")


@mark_known_issue("a partitioned root gives names away while its own recovery lists lost nodes")
def test_partitioned_root_with_an_incomplete_inventory():
    run_disabled_test("sim_test", "IncompleteInventory.DISABLED_KeepsUnknownNamesWithoutMostNodes")


@mark_known_issue("a partitioned root forgets the silent majority when its leader restarts")
def test_partitioned_root_after_a_restart():
    run_disabled_test("sim_test", "SilentNodeMajority.DISABLED_KeepsNamesAfterALeaderRestart")


@mark_known_issue("a version that has missed its replacement regains the key if that is lost")
def test_key_whose_latest_version_is_lost_with_the_root():
    run_disabled_test("sim_test", "*.DISABLED_RestoresNoVersionWhoseSuccessorIsLost/*")


@pytest.mark.long_fault
@mark_known_issue("a token has only the addresses of the replicas at its creation")
def test_token_works_after_its_three_nodes_were_drained_and_stopped(start_cluster):
    cluster = start_cluster(8, "64MiB")
    job = cluster.use_token(cluster.create_volume("v", kind="block", size="1MiB"))
    for node_name in cluster.get_replica_nodes("v"):
        cluster.run("node", "drain", node_name)
        cluster.kill_anchors(node_name)

    job.write_volume("v", b"data")


@mark_known_issue("a node's root session keeps its proxy after the direct path is repaired")
def test_root_session_after_the_repair_of_its_path():
    run_disabled_test("sim_test", "RootSessionPath.DISABLED_LeavesItsProxyAfterARepair")
