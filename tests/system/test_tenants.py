"""Tenants through the command line: their names, quotas, evictions, audit log and reports."""

import json
import random
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.monitor import Monitor
from harness.programs import assert_error
from harness.waiting import wait_until

MIB = 1 << 20


def create_tenant(cluster, name, quota="1GiB"):
    """Return an operator's view of the new tenant."""
    cluster.run("tenant", "create", name, "--quota", quota)
    return cluster.use_tenant(name)


def get_tenant(cluster, name):
    return {tenant["name"]: tenant for tenant in cluster.run_json("tenant", "list")}[name]


def list_keys(view):
    return [cache["key"] for cache in view.run_json("cache", "list")]


def get_root_leader(cluster):
    return cluster.run_json("status")["root"]["leader"]


def run_job(view, option, subject, script, suffix="", size="8MiB", check=True):
    """Run `script` in the directory of a cache or volume. Return the process's result."""
    directory = view.make_path("mount")
    return view.run(
        "run", "--size", size, option, f"{subject}:{directory}{suffix}", "--",
        "sh", "-ec", f"cd $0; {script}", directory, check=check,
    )


def publish_key(view, key, mib_count=2):
    """Return once the version has given back its unused reservation, which decides evictions."""
    run_job(view, "--cache", key, f"head -c {mib_count}M /dev/urandom > data")

    def has_shrunk():
        versions = [volume for volume in view.run_json("volume", "list") if volume["cache_key"]]
        stored_bytes = sum(version["stored_bytes"] for version in versions)
        return get_tenant(view, versions[0]["tenant"])["cache_bytes"] < stored_bytes + MIB

    wait_until(has_shrunk, f"the version of {key} had shrunk")


def test_commands_create_update_list_and_delete_tenants(start_cluster):
    cluster = start_cluster(3)
    cluster.create_volume("old")
    assert [(tenant["name"], tenant["quota_bytes"], tenant["reserved_bytes"])
            for tenant in cluster.run_json("tenant", "list")] == [("default", None, 64 * MIB)]

    first_id = cluster.run_json("tenant", "create", "red", "--quota", "100MiB")["tenant_id"]
    cluster.create_volume("old", "--tenant", "red")
    repetition = cluster.run("tenant", "create", "red", "--quota", 1, check=False)
    assert_error(repetition, "already_exists")
    for arguments in (("a/b", "--quota", 1), ("blue", "--quota", "much"), ("blue",)):
        assert_error(cluster.run("tenant", "create", *arguments, check=False), "invalid_argument")
    assert_error(cluster.run("volume", "list", "--tenant", "", check=False), "invalid_argument")
    assert_error(cluster.run("volume", "delete", "old", "--tenant", "x", check=False), "not_found")

    creation = cluster.run("--tenant", "red", "volume", "create", "a", "--size", "64M", check=False)
    assert "has reserved 64 MiB of its quota of 100 MiB" in assert_error(creation, "no_space")
    cluster.run("tenant", "update", "red", "--quota", "unlimited")
    cluster.create_volume("a", "--tenant", "red")
    assert re.search(r"red +unlimited +128 MiB", cluster.run("tenant", "list").stdout.decode())

    assert_error(cluster.run("tenant", "delete", "red", check=False), "busy")
    cluster.run("volume", "delete", "old", "a", "--tenant", "red")
    cluster.run("tenant", "delete", "red")
    assert cluster.get_volume_info("old")["tenant"] == "default"
    assert cluster.run_json("tenant", "create", "red", "--quota", 0)["tenant_id"] != first_id


@pytest.mark.long_fault
def test_tenants_and_their_data_survive_the_loss_of_the_root(start_cluster):
    cluster = start_cluster(9, "256MiB")
    voters = cluster.get_root_voters()
    lost_nodes = set(voters[:3])
    views = {name: create_tenant(cluster, name, "200MiB") for name in ("red", "blue")}
    create_tenant(cluster, "empty", "1MiB")
    for name, view in views.items():
        view.create_volume("shared", kind="block", size="1MiB")
        while len(lost_nodes & set(view.get_replica_nodes("shared"))) > 1:
            view.run("volume", "delete", "shared")
            view.create_volume("shared", kind="block", size="1MiB")
        view.write_volume("shared", name.encode())

    cluster.kill_anchors(*lost_nodes)
    cluster.run("cluster", "recover-root")

    for name, view in views.items():
        assert view.read_volume("shared", len(name)) == name.encode()
        assert get_tenant(cluster, name)["reserved_bytes"] == MIB
    assert get_tenant(cluster, "empty")["quota_bytes"] == MIB
    assert cluster.run_json("volume", "list") == []


def test_a_tenant_at_its_quota_evicts_its_own_least_recently_used_keys(start_cluster):
    cluster = start_cluster(3)
    red, blue = create_tenant(cluster, "red", "15MiB"), create_tenant(cluster, "blue")
    publish_key(blue, "oldest")
    for key in ("a", "b", "c", "d"):
        publish_key(red, key)
    assert list_keys(red) == ["a", "b", "c", "d"]
    cluster.kill_daemons(get_root_leader(cluster))

    run_job(red, "--cache", "a", "test -s data", suffix=":no-save")

    assert list_keys(red) == ["a", "c", "d"]
    assert_error(run_job(red, "--volume", "large", "true", size="16MiB", check=False), "no_space")
    assert list_keys(red) == ["a", "c", "d"] and list_keys(blue) == ["oldest"]
    assert get_tenant(cluster, "red")["eviction_count"] == 1


def test_caches_of_three_times_the_fleet_fail_no_job_and_leave_room_for_a_rebuild(start_cluster):
    cluster = start_cluster(5, "96MiB")
    views = [create_tenant(cluster, name, "unlimited") for name in ("red", "blue")]
    for view in views:
        run_job(view, "--volume", "named", "echo kept > file")
    publish_key(views[0], "pinned")
    directory = cluster.make_path("mount")
    long_job, log_path = views[0].spawn(
        "run", "--cache", f"pinned:{directory}:no-save", "--",
        "sh", "-ec", "echo started; read line; wc -c < $0/data", directory, stdin=subprocess.PIPE,
    )
    wait_until(lambda: "started" in log_path.read_text(), "the long job started")
    # Three replicas of 3 MiB for each key.
    key_count = 3 * cluster.run_json("status")["capacity_bytes"] // (9 * MIB)
    weights = [1 / rank for rank in range(1, key_count + 1)]
    ranks = random.Random(1).choices(range(key_count), weights, k=240)

    def run_cached_job(rank):
        script = f"""
            if [ -e id ]; then [ $(cat id) = {rank} ]; sha1sum --quiet -c sum; exit; fi
            head -c 3M /dev/urandom > data; sha1sum data > sum; echo {rank} > id"""
        result = run_job(views[rank % 2], "--cache", f"key{rank // 2}", script)
        assert b"no_space" not in result.stderr

    with ThreadPoolExecutor(3) as executor:
        list(executor.map(run_cached_job, ranks[:160]))
        assert cluster.run_json("status")["eviction_count"] > 0
        lost_node = views[0].get_replica_nodes("named")[0]
        cluster.kill_anchors(lost_node)
        wait_until(lambda: cluster.run("node", "remove", lost_node, check=False).returncode == 0,
                   "the node was removed")
        list(executor.map(run_cached_job, ranks[160:]))

    for view in views:
        view.wait_until_settled()
        assert run_job(view, "--volume", "named", "cat file").stdout == b"kept\n"
    long_job.communicate(b"\n", timeout=60)
    assert long_job.returncode == 0 and str(2 * MIB) in log_path.read_text()
    assert cluster.run_json("status")["problems"] == []


def test_status_and_metrics_show_the_largest_tenants_and_keys(start_cluster):
    cluster = start_cluster(3)
    for index in range(25):
        create_tenant(cluster, f"small{index}").create_volume("volume", kind="block", size="64KiB")
    red = create_tenant(cluster, "red", "11MiB")
    for key, mib_count in (("old", 2), ("large", 2), ("small", 0)):
        publish_key(red, key, mib_count)
    monitor = Monitor(cluster)
    monitor.wait_for_metric("ramvol_cache_evictions_total", 1)

    status = cluster.run_json("status")
    text = cluster.run("status").stdout.decode()
    metrics = monitor.get_metrics()

    assert (status["tenant_count"], len(status["largest_tenants"])) == (27, 20)
    assert [key["key"] for key in status["largest_keys"]] == ["large", "small"]
    assert re.search(r"Tenants +27 tenants; largest: red \S+ MiB of 11 MiB, ", text)
    assert re.search(r"Caches .* in 2 keys, 1 eviction; largest: large of tenant red", text)
    assert len([name for name in metrics if name.startswith("ramvol_tenant_volumes{")]) == 20
    assert metrics['ramvol_tenant_quota_bytes{tenant="red"}'] == 11 * MIB
    assert 2 * MIB < metrics['ramvol_cache_key_bytes{tenant="red",key="large"}'] < 3 * MIB


def read_audit_events(cluster):
    lines = [
        line
        for path in cluster.directory.glob("node-*.log")
        for line in path.read_text().splitlines()
        if " audit: " in line
    ]
    field_pattern = r'(\w+)=("(?:[^"\\]|\\.)*"|\S+)'
    return [dict(re.findall(field_pattern, line.split(" audit: ", 1)[1])) for line in lines]


def test_two_tenants_use_equal_names_from_runners_with_only_tokens(cluster):
    runners = {}
    for name in ("red", "blue"):
        create_tenant(cluster, name)
        runners[name], _ = cluster.issue_token("--tenant", name)
        run_job(runners[name], "--cache", "deps", f"echo {name} > file")
        run_job(runners[name], "--volume", "shared", f"echo {name} > file")
    run_job(runners["red"], "--volume", "secret", "true")
    cluster.kill_daemons(get_root_leader(cluster))

    for name, runner in runners.items():
        expected_output = f"{name}\n".encode()
        assert run_job(runner, "--cache", "deps", "cat file").stdout == expected_output
        assert run_job(runner, "--volume", "shared", "cat file", ":ro").stdout == expected_output
    blue = runners["blue"]
    assert "secret" not in json.dumps(blue.run_json("volume", "list"))
    assert [tenant["name"] for tenant in blue.run_json("tenant", "list")] == ["blue"]
    assert_error(blue.run("volume", "info", "secret", check=False), "not_found")
    for arguments in (("volume", "list", "--tenant", "red"), ("volume", "list", "--tenant", "none"),
                      ("status",), ("tenant", "update", "blue", "--quota", "1TiB")):
        assert_error(blue.run(*arguments, check=False), "permission_denied")
    blue.run("volume", "delete", "shared")
    blue.run("cache", "delete", "deps")
    assert run_job(runners["red"], "--cache", "deps", "cat file").stdout == b"red\n"
    assert run_job(runners["red"], "--volume", "shared", "cat file").stdout == b"red\n"


def test_the_audit_log_names_the_changed_tenant_and_a_cancelled_drain(start_cluster):
    cluster = start_cluster(3)
    create_tenant(cluster, "red")
    tenant_id = str(get_tenant(cluster, "red")["tenant_id"])
    cluster.run("tenant", "update", "red", "--quota", "2GiB")
    cluster.run("tenant", "delete", "red")
    cluster.run("node", "drain", "node-0", "--cancel")

    events = {event["action"]: event for event in read_audit_events(cluster)}
    for action in ("create_tenant", "update_tenant", "delete_tenant"):
        assert (events[action]["tenant"], events[action]["tenant_id"]) == ('"red"', tenant_id)
    assert events["cancel_drain"]["name"] == '"node-0"' and "drain_node" not in events


def test_monitor_names_no_tenant_to_other_machines(start_cluster):
    cluster = start_cluster(3)
    run_job(create_tenant(cluster, "private-tenant"), "--cache", "private-key", "echo > file")
    local_monitor, public_monitor = Monitor(cluster), Monitor(cluster, "0.0.0.0")

    for path in ("/metrics", "/status.json"):
        text = local_monitor.send_request(path)[1]
        assert "private-tenant" in text and "private-key" in text
        assert "private-" not in public_monitor.send_request(path)[1]
    assert public_monitor.get_metrics()["ramvol_cache_keys"] == 1


def test_monitor_on_another_address_names_no_volume_of_a_blocked_drain(start_cluster):
    cluster = start_cluster(6, "256MiB")
    for name in ("private-volume", "filler"):
        cluster.create_volume(name, size="200MiB")
    cluster.run("node", "drain", cluster.get_leader("private-volume"), "--no-wait")
    monitor = Monitor(cluster, "0.0.0.0")

    def find_blocked_status():
        text = monitor.send_request("/status.json")[1]
        return json.loads(text).get("status", {}).get("rebuild", {}).get("blocked_reason") and text

    assert "private-" not in wait_until(find_blocked_status, "the drain was blocked")
    assert "private-volume" in cluster.run_json("status")["rebuild"]["blocked_reason"]


def test_the_audit_log_has_each_reader_of_a_sealed_volume(start_cluster):
    cluster = start_cluster(3)
    tenant = create_tenant(cluster, "red")
    run_job(tenant, "--volume", "output", "true")
    tenant.run("volume", "seal", "output")
    for _ in range(8):
        run_job(tenant, "--volume", "output", "true", ":ro")

    def list_attaches():
        return [event for event in read_audit_events(cluster) if event["action"] == "attach_reader"]

    wait_until(lambda: len(list_attaches()) >= 8, "the log had 8 attaches")
    assert {(event["credential"], event["tenant_id"]) for event in list_attaches()} == {
        ("cluster-secret", str(get_tenant(cluster, "red")["tenant_id"]))
    }


def test_the_audit_log_names_who_changed_what_and_who_was_refused(start_cluster):
    cluster = start_cluster(3)
    create_tenant(cluster, "red")
    trusted, trusted_id = cluster.issue_token("--tenant", "red")
    pull_request, pull_request_id = cluster.issue_token(
        "--tenant", "red", "--read", "main", "--write", "pr/*"
    )
    run_job(trusted, "--cache", "main", "echo trusted > file")
    run_job(trusted, "--volume", "output", "true")
    run_job(trusted, "--volume", "output", "true", ":ro")
    trusted.run("volume", "seal", "output")
    trusted.run("volume", "delete", "output")

    poisoning = run_job(pull_request, "--cache", "main", "echo poisoned > file")

    assert b"permission_denied" in poisoning.stderr
    assert run_job(pull_request, "--cache", "pr/1,main", "cat file").stdout == b"trusted\n"
    events = {
        (event["action"], event["result"], event["credential"], event.get("name"))
        for event in read_audit_events(cluster)
    }
    assert events >= {
        ("create_tenant", "ok", "cluster-secret", '"red"'),
        ("publish_cache", "ok", f"token:{trusted_id}", '"main"'),
        ("create_volume", "ok", f"token:{trusted_id}", '"output"'),
        ("attach_writer", "ok", f"token:{trusted_id}", None),
        ("attach_reader", "ok", f"token:{trusted_id}", None),
        ("seal_volume", "ok", f"token:{trusted_id}", None),
        ("delete_volume", "ok", f"token:{trusted_id}", '"output"'),
        ("publish_cache", "permission_denied", f"token:{pull_request_id}", '"main"'),
    }
