"""`ramvol token revoke` against running holders, through restarts, partitions and recoveries."""

import errno

import pytest

from harness.front_ends import export_volume, mount_volume
from harness.programs import EXIT_CODES, assert_error
from harness.waiting import wait_until

TENANT = ("--tenant", "default")


def assert_revoked(view, *arguments):
    result = view.run(*(arguments or ("volume", "list")), check=False)
    assert "was revoked" in assert_error(result, "permission_denied")


def test_a_revocation_stops_a_running_job_before_it_publishes(start_cluster):
    cluster = start_cluster(3)
    runner, runner_id = cluster.issue_token(*TENANT)
    job, _ = runner.issue_token("--write", "deps")
    directory, started_path = cluster.make_path("mount"), cluster.make_path("started")
    process, log_path = job.spawn(
        "run", "--size", "16MiB", "--cache", f"deps:{directory}", "--",
        "sh", "-c", f"echo text > {directory}/a; touch {started_path}; exec sleep 600",
    )
    wait_until(started_path.exists, "the job had started")

    cluster.run("token", "revoke", runner_id)

    assert process.wait(30) == EXIT_CODES["permission_denied"], log_path.read_text()
    assert f"revoked together with token={runner_id}" in log_path.read_text()
    assert cluster.run_json("cache", "list") == []
    assert [token["revoked"] for token in cluster.run_json("token", "list")] == [True, True]


@pytest.mark.long_fault
def test_no_read_or_write_succeeds_after_the_command_has_returned(start_cluster):
    cluster = start_cluster(3)
    cluster.create_volume("disk", kind="block")
    cluster.create_volume("files")
    exporter, exporter_id = cluster.issue_token("disk")
    reader, reader_id = cluster.issue_token(*TENANT, "--read", "files")
    other, _ = cluster.issue_token("disk")
    with (
        export_volume(exporter, "disk") as export,
        mount_volume(cluster, "files") as writer,
        mount_volume(reader, "files", "--read-only") as mount,
    ):
        connection = export.connect_nbd()
        connection.pwrite(b"early", 0)
        (writer.path / "early").write_text("text")
        assert (mount.path / "early").read_text() == "text"

        for token_id in (exporter_id, reader_id):
            cluster.run("token", "revoke", token_id)

        with pytest.raises(Exception, match="nbd_pwrite"):
            connection.pwrite(b"later", 0)
        (writer.path / "later").write_text("text")
        with pytest.raises(OSError) as error:
            (mount.path / "later").read_text()
        assert error.value.errno == errno.EACCES

    assert other.read_volume("disk", 5) == b"early"
    other.run("write", "disk", "--wait", "20s", input=b"other")  # The attachment lapses.


@pytest.mark.long_fault
def test_a_revocation_names_a_separated_node_and_reaches_it_later(start_cluster):
    cluster = start_cluster(3, "256MiB", uses_namespaces=True)
    cluster.create_volume("disk", kind="block")
    job, token_id = cluster.issue_token("disk")

    with cluster.drop_packets(cluster.get_links_across(["node-2"])):
        revocation = cluster.run("token", "revoke", token_id, check=False)
        assert "did not confirm it: node-2" in assert_error(revocation, "unknown_outcome")
        assert_revoked(job, "write", "disk")

    cluster.run("token", "revoke", token_id)
    cluster.kill_anchors("node-0", "node-1")
    cluster.kill_daemons("node-2")
    assert_revoked(job, "read", "disk")


@pytest.mark.long_fault
def test_revocations_and_tokens_survive_the_loss_of_every_root_voter(start_cluster):
    cluster = start_cluster(11, "128MiB")
    cluster.run("tenant", "create", "red", "--quota", "1GiB")
    revoked, revoked_id = cluster.issue_token("--tenant", "red")
    kept, kept_id = cluster.issue_token("--tenant", "red")
    cluster.run("token", "revoke", revoked_id)
    voters = cluster.get_root_voters()

    cluster.kill_anchors(*voters)
    for name in voters:
        cluster.launch_anchor(name)
    cluster.run("cluster", "recover-root")

    kept.create_volume("volume", size="1MiB")
    assert_revoked(revoked)
    cluster.run("token", "revoke", kept_id)
    assert_revoked(kept)


def test_the_deletion_of_a_tenant_ends_its_tokens(start_cluster):
    cluster = start_cluster(3)
    cluster.run("tenant", "create", "red", "--quota", "1GiB")
    job, _ = cluster.issue_token("--tenant", "red")

    cluster.run("tenant", "delete", "red")
    cluster.run("tenant", "create", "red", "--quota", "1GiB")

    creation = job.run("volume", "create", "volume", "--size", "1MiB", check=False)
    assert "deleted" in assert_error(creation, "permission_denied")
    assert cluster.run_json("volume", "list", "--tenant", "red") == []


def test_removed_anchor_serves_no_token(start_cluster):
    cluster = start_cluster(3, "256MiB")
    cluster.write_volume(cluster.create_volume("disk", kind="block"), b"data")
    cluster.run("volume", "seal", "disk")
    reader, token_id = cluster.issue_token("disk", "--read-only")
    name = cluster.get_leader("disk")
    with cluster.pause_daemons(name):
        wait_until(lambda: cluster.run("node", "remove", name, check=False).returncode == 0,
                   "the node was removed")
    log_path = cluster.directory / f"{name}.log"
    wait_until(lambda: "stop this anchor" in log_path.read_text(), "it knew of its removal")
    assert reader.read_volume("disk", 4) == b"data"

    cluster.run("token", "revoke", token_id)

    assert_revoked(reader, "read", "disk", "--length", 4)
