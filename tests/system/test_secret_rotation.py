"""`ramvol cluster rotate-secret` on a running cluster."""

import json
import secrets
import shutil

import pytest

from harness.programs import RAMVOL_ANCHOR, assert_error
from harness.waiting import wait_until


def create_secret(cluster):
    """Return the path of a new secret, and a view of the cluster that holds it."""
    secret_path, config_path = cluster.make_path("secret"), cluster.make_path("client.toml")
    secret_path.touch(mode=0o600)
    secret_path.write_text(secrets.token_hex(32))
    seeds = [node["address"] for node in cluster.list_nodes()]
    config_path.write_text(f'seeds = {seeds}\nsecret_file = "{secret_path}"\n')
    return secret_path, cluster.use_config(config_path)


def rotate_secret(cluster, secret_path, *options, check=True):
    arguments = ("cluster", "rotate-secret", "--new-secret-file", secret_path, *options)
    return cluster.run(*arguments, "--json", check=check)


def assert_denied(view, *arguments):
    assert_error(view.run(*(arguments or ("volume", "list")), check=False), "permission_denied")


def start_cache_job(view, key, resume_path):
    """Start a job that writes before and after `resume_path` exists, and wait for its start."""
    directory, started_path = view.make_path("mount"), view.make_path("started")
    script = (
        f"echo 1 > {directory}/a; touch {started_path}; "
        f"until test -e {resume_path}; do sleep 0.05; done; echo 2 > {directory}/b"
    )
    job = view.spawn(
        "run", "--size", "16MiB", "--cache", f"{key}:{directory}", "--", "sh", "-ec", script
    )
    wait_until(started_path.exists, "the job had started")
    return job


def list_terms(view):
    volumes = [view.run_json("status")["root"], *view.run_json("volume", "list", "bench*")]
    return [volume["raft_term"] for volume in volumes]


@pytest.mark.long_fault
@pytest.mark.parametrize("uses_namespaces", [False, True])
def test_a_rotation_under_checked_load_fails_no_job(start_cluster, uses_namespaces):
    cluster = start_cluster(5, "512MiB", uses_namespaces=uses_namespaces)
    secret_path, operator = create_secret(cluster)
    runner, _ = cluster.issue_token("--tenant", "default")
    cluster.write_volume(cluster.create_volume("disk", kind="block"), b"data")
    resume_path, report_path = cluster.make_path("resume"), cluster.make_path("report.json")
    jobs = [start_cache_job(cluster, "a", resume_path), start_cache_job(runner, "b", resume_path)]
    with report_path.open("wb") as report_file:
        bench, bench_log_path = cluster.spawn(
            "bench", "--size", "mix", "--rate", 200, "--read-ratio", 0.5, "--readers", 2,
            "--volumes", 5, "--volume-size", "4MiB", "--warm-up", 0, "--duration", "8s", "--json",
            stdout=report_file,
        )
    wait_until(lambda: "Prefilling" in bench_log_path.read_text(), "the load had started")
    terms = list_terms(cluster)
    processes = [(node["anchor_pid"], node["daemon_pid"]) for node in cluster.list_nodes()]

    rotate_secret(cluster, secret_path)

    assert list_terms(operator) == terms and len(terms) == 6
    assert [(node["anchor_pid"], node["daemon_pid"]) for node in operator.list_nodes()] == processes
    assert_denied(cluster)
    assert bench.wait(60) == 0, bench_log_path.read_text()
    report = json.loads(report_path.read_text())
    assert (report["errors"], report["violations"]) == ({}, {})
    cluster.kill_daemons(*cluster.anchors)  # Their anchors still have the old secret.
    resume_path.touch()
    for process, log_path in jobs:
        assert process.wait(60) == 0, log_path.read_text()
    assert [cache["key"] for cache in runner.run_json("cache", "list")] == ["a", "b"]
    assert operator.read_volume("disk", 4) == b"data"
    assert_denied(cluster)


def test_a_node_joins_with_the_new_secret_and_a_repetition_succeeds(start_cluster):
    cluster = start_cluster(3)
    secret_path, operator = create_secret(cluster)
    job, _ = cluster.issue_token("--tenant", "default")
    old_path = cluster.directory / "secret"
    assert_error(rotate_secret(cluster, old_path, check=False), "invalid_argument")
    assert_error(rotate_secret(job, secret_path, check=False), "permission_denied")

    first_result = rotate_secret(cluster, secret_path).stdout
    assert rotate_secret(cluster, secret_path).stdout == first_result
    shutil.copy(secret_path, old_path)
    cluster.start_node("node-3")

    job.create_volume("disk", "--near", "node-3", kind="block")
    job.write_volume("disk", b"data")
    assert operator.get_leader("disk") == "node-3"


def test_a_rotation_takes_its_secret_from_a_pipe(start_cluster):
    cluster = start_cluster(3)
    secret_path, operator = create_secret(cluster)

    result = cluster.run("cluster", "rotate-secret", "--new-secret-file", "/dev/stdin", "--json",
                         input=secret_path.read_bytes())

    assert json.loads(result.stdout)["interim_token_id"]
    assert operator.run_json("volume", "list") == []
    assert_denied(cluster)


def test_a_rotation_after_a_leak_ends_every_token_and_running_client(start_cluster):
    cluster = start_cluster(3)
    secret_path, operator = create_secret(cluster)
    runner, _ = cluster.issue_token("--tenant", "default")
    resume_path = cluster.make_path("resume")
    jobs = [start_cache_job(cluster, "a", resume_path), start_cache_job(runner, "b", resume_path)]

    rotate_secret(cluster, secret_path, "--revoke-tokens")
    resume_path.touch()

    assert_denied(runner)
    assert all(process.wait(60) != 0 for process, _ in jobs)
    assert operator.run_json("cache", "list") == operator.run_json("token", "list") == []


@pytest.mark.long_fault
def test_a_detached_mount_reads_a_relative_secret_file_again(start_cluster, tmp_path):
    cluster = start_cluster(3)
    secret_path, operator = create_secret(cluster)
    seeds = [node["address"] for node in cluster.list_nodes()]
    (tmp_path / "client.toml").write_text(f'seeds = {seeds}\nsecret_file = "secret"\n')
    shutil.copy(cluster.directory / "secret", tmp_path)
    options = ("--config", "client.toml", "--output", "app", "out", "--size", "8MiB", "--detach")
    cluster.run("mount", *options, cwd=tmp_path)
    try:
        shutil.copy(secret_path, tmp_path / "secret")
        rotate_secret(cluster, secret_path, "--revoke-tokens")
    finally:
        operator.run("unmount", tmp_path / "out", "--publish")


def test_a_rotation_waits_for_a_separated_node(start_cluster):
    cluster = start_cluster(3, "256MiB", uses_namespaces=True)
    secret_path, operator = create_secret(cluster)
    cluster.write_volume(cluster.create_volume("disk", kind="block"), b"data")

    with cluster.drop_packets(cluster.get_links_across(["node-2"])):
        rotation = rotate_secret(cluster, secret_path, check=False)
        assert "did not confirm it: node-2" in assert_error(rotation, "unknown_outcome")
        cluster.kill_daemons("node-0", "node-1")
        assert cluster.read_volume("disk", 4) == b"data"

    wait_until(lambda: cluster.run("status", check=False).returncode == 10, "it had ended", 60)
    operator.wait_until_settled()
    assert operator.read_volume("disk", 4) == b"data"


def test_revocation_with_the_secret_of_an_earlier_rotation_fails(start_cluster):
    cluster = start_cluster(3, "256MiB")
    secret_path, operator = create_secret(cluster)
    rotate_secret(cluster, secret_path, "--revoke-tokens")
    rotate_secret(operator, secret_path, "--revoke-tokens")  # No token is left to revoke.
    operator.issue_token("--tenant", "default")

    rotation = rotate_secret(operator, secret_path, "--revoke-tokens", check=False)

    assert "token_count=1" in assert_error(rotation, "invalid_argument")


@pytest.mark.parametrize("is_restarted", [False, True])
def test_old_secret_is_denied_although_a_stale_anchor_answers(start_cluster, is_restarted):
    cluster = start_cluster(3, "256MiB")
    cluster.start_node("stale")
    address = cluster.get_node("stale")["address"]
    secret_path, operator = create_secret(cluster)
    with cluster.pause_daemons("stale"):
        cluster.run("node", "remove", "stale")
        rotate_secret(cluster, secret_path)
    if is_restarted:
        cluster.kill_anchors("stale")
        _, log_path = cluster.spawn("--secret-file", cluster.directory / "secret", "--listen",
                                    address, "--segment-size", "256MiB", "--allow-overcommit",
                                    program=RAMVOL_ANCHOR)
        wait_until(lambda: "ready address" in log_path.read_text(), "the anchor was ready")

    config_path = cluster.make_path("client.toml")
    seeds = [address, operator.get_node("node-0")["address"]]
    config_path.write_text(f'seeds = {seeds}\nsecret_file = "{cluster.directory}/secret"\n')
    assert_denied(cluster.use_config(config_path), "status")


def test_anchor_that_restarts_between_two_steps_joins_and_ends_the_rotation(start_cluster):
    cluster = start_cluster(3, "256MiB")
    for name in ("paused", "restarted"):
        cluster.start_node(name)
    secret_path, operator = create_secret(cluster)
    address = cluster.get_node("restarted")["address"]
    probe_path = cluster.make_path("client.toml")
    probe_path.write_text(f'seeds = ["{address}"]\nsecret_file = "{secret_path}"\n')
    prober = cluster.use_config(probe_path)

    with cluster.pause_daemons("paused"):  # Holds the rotation in its first step.
        rotation, log_path = cluster.spawn(
            "cluster", "rotate-secret", "--new-secret-file", secret_path)
        wait_until(lambda: prober.run("status", check=False).returncode == 0,
                   "the node accepted the new secret")
        cluster.kill_anchors("restarted")
    wait_until(lambda: any("starts to use the new secret" in path.read_text()
                           for path in cluster.directory.glob("*.log")), "the second step began")
    cluster.launch_anchor("restarted")

    assert rotation.wait(60) == 0, log_path.read_text()
    assert operator.get_node("restarted")["state"] == "up"


def test_anchor_that_returns_with_the_new_secret_joins_and_ends_the_rotation(start_cluster):
    cluster = start_cluster(3, "256MiB")
    cluster.start_node("restarted")
    secret_path, operator = create_secret(cluster)
    address, seed = (cluster.get_node(name)["address"] for name in ("restarted", "node-0"))
    cluster.kill_anchors("restarted")
    rotation, log_path = cluster.spawn("cluster", "rotate-secret", "--new-secret-file", secret_path)
    wait_until(lambda: operator.run("status", check=False).returncode == 0, "the rotation began")

    cluster.spawn("--name", "restarted", "--listen", address, "--seed", seed, "--segment-size",
                  "256MiB", "--secret-file", secret_path, program=RAMVOL_ANCHOR)

    assert rotation.wait(60) == 0, log_path.read_text()
    assert operator.get_node("restarted")["state"] == "up"
