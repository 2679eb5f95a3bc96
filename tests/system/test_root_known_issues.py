"""The open bugs of the root group's recovery."""

from harness.known_issues import mark_known_issue, run_disabled_test


@mark_known_issue("no tombstone covers a deleted volume that remains as a layer")
def test_deletion_of_a_layer_with_silent_nodes():
    run_disabled_test("sim_test", "*.DISABLED_KeepsTheDeletionOfALayerWithSilentNodes/*")


@mark_known_issue("a version that has missed its replacement regains the key if that is lost")
def test_key_whose_latest_version_is_lost_with_the_root():
    run_disabled_test("sim_test", "*.DISABLED_RestoresNoVersionWhoseSuccessorIsLost/*")
