"""Runners that hold only the token of a tenant: what they can do, and what they cannot."""

import json

import pytest

from harness.front_ends import export_volume, mount_volume
from harness.packet_capture import capture_packets
from harness.programs import assert_error
from harness.waiting import wait_until


def issue_tenant_token(cluster, tenant_name, *options):
    return cluster.issue_token("--tenant", tenant_name, *options)[0]


def create_tenant(cluster, name):
    """Return a view with a token for everything in the new tenant."""
    cluster.run("tenant", "create", name, "--quota", "1GiB")
    return issue_tenant_token(cluster, name)


def run_job(view, option, subject, script, *options, suffix="", check=True):
    """Run `script` in the directory of a cache or volume."""
    directory = view.make_path("mount")
    return view.run(
        "run", "--size", "16MiB", *options, option, f"{subject}:{directory}{suffix}", "--",
        "sh", "-ec", f"cd $0; {script}", directory, check=check,
    )


def read_key(view, keys, script="cat *"):
    return run_job(view, "--cache", keys, script, suffix=":no-save").stdout.decode()


def list_names(view):
    return [volume["name"] for volume in view.run_json("volume", "list")]


@pytest.mark.parametrize("uses_namespaces", [False, True])
def test_two_tenants_run_every_kind_of_job_under_equal_names(start_cluster, uses_namespaces):
    cluster = start_cluster(3, "512MiB", uses_namespaces=uses_namespaces)
    views = {name: create_tenant(cluster, name) for name in ("red", "blue")}
    for name, view in views.items():
        run_job(view, "--cache", "deps", f"echo {name} > a; head -c 3M /dev/urandom > .large")
        run_job(view, "--cache", "deps", "cksum .large > /dev/null; echo 2 > b")
        run_job(view, "--volume", "output", f"echo {name} > a", "--seal")
        view.run("volume", "clone", "output", "copy")
        run_job(view, "--volume", "scratch", "echo text > a", "--rm")

    cluster.kill_daemons(*cluster.anchors)

    for name, view in views.items():
        assert read_key(view, "deps") == f"{name}\n2\n"
        expected = f"{name}\n".encode()
        assert run_job(view, "--volume", "output", "cat a", suffix=":ro").stdout == expected
        assert run_job(view, "--volume", "copy", "echo 2 > b; cat a").stdout == expected
        view.run("volume", "verify", "copy")
        view.run("volume", "update", "copy", "--size", "32MiB")
        view.run("volume", "salvage", "copy", "salvaged")
        view.run("volume", "seal", "copy")
        view.run("volume", "delete", "copy", "salvaged")
        view.run("cache", "delete", "deps")
        assert view.run_json("cache", "list") == []
        assert "output" in list_names(view) and "scratch" not in list_names(view)


def test_a_tenants_token_serves_block_volumes_nbd_and_live_readers(start_cluster):
    cluster = start_cluster(3)
    red = create_tenant(cluster, "red")
    reader = issue_tenant_token(cluster, "red", "--read", "*")
    red.write_volume(red.create_volume("disk", kind="block"), b"first")
    with export_volume(red, "disk") as export:
        connection = export.connect_nbd()
        cluster.kill_daemons(red.get_leader("disk"))
        connection.pwrite(b"later", 5)
        connection.shutdown()
    assert reader.read_volume("disk", 10) == b"firstlater"
    assert_error(reader.run("write", "disk", input=b"x", check=False), "permission_denied")

    red.create_volume("shared")
    with mount_volume(red, "shared") as writer:
        with mount_volume(reader, "shared", "--read-only") as mount:
            for text in ("first", "second"):
                (writer.path / "file").write_text(text)
                assert (mount.path / "file").read_text() == text


def test_a_pull_requests_token_reads_main_and_cannot_publish_it(start_cluster):
    cluster = start_cluster(3)
    main = create_tenant(cluster, "red")
    pull_request = issue_tenant_token(cluster, "red", "--read", "main", "--write", "pr-7/*")
    run_job(main, "--cache", "main", "echo trusted > a")
    run_job(main, "--cache", "release", "echo secret > a")
    main.create_volume("artifacts")
    result_path = cluster.make_path("result.json")

    run_job(pull_request, "--cache", "pr-7/deps,main", "echo untrusted > b")
    result = run_job(
        pull_request, "--cache", "main", "echo poisoned > a", "--result-file", result_path,
        check=False,
    )

    assert "permission_denied" in result.stderr.decode()
    assert "may not write name=main" in result.stderr.decode()
    assert json.loads(result_path.read_text())["caches"][0]["published"] is False
    assert read_key(pull_request, "pr-7/deps") == "trusted\nuntrusted\n"
    assert read_key(main, "main") == "trusted\n"
    caches = pull_request.run_json("cache", "list")
    assert [cache["key"] for cache in caches] == ["main", "pr-7/deps"]
    for arguments in (
        ("cache", "delete", "main"), ("volume", "delete", "artifacts"),
        ("volume", "create", "main"), ("volume", "seal", "artifacts"),
        ("token", "create", "--write", "main"), ("token", "create", "artifacts"), ("status",),
    ):
        assert_error(pull_request.run(*arguments, check=False), "permission_denied")
    restoration = run_job(pull_request, "--cache", "release", "true", check=False)
    assert_error(restoration, "permission_denied")


def test_a_refused_publication_leaves_no_clone_in_the_quota(start_cluster):
    cluster = start_cluster(3)
    main = create_tenant(cluster, "red")
    pull_request = issue_tenant_token(cluster, "red", "--read", "main")
    run_job(main, "--cache", "main", "echo trusted > a")
    expected_names = list_names(main)

    result = run_job(pull_request, "--cache", "main", "echo untrusted > a")

    assert "may not write name=main" in result.stderr.decode()
    assert list_names(main) == expected_names


def test_a_token_cannot_select_another_tenant(start_cluster):
    cluster = start_cluster(3)
    red, blue = create_tenant(cluster, "red"), create_tenant(cluster, "blue")
    red.write_volume(red.create_volume("disk", kind="block"), b"red")

    assert list_names(blue) == []
    assert_error(blue.run("read", "disk", check=False), "not_found")
    for arguments in (("read", "disk"), ("token", "create"), ("token", "list")):
        assert_error(blue.run(*arguments, "--tenant", "red", check=False), "permission_denied")
    assert [token["tenant"] for token in blue.run_json("token", "list")] == ["blue"]
    assert [token["tenant"] for token in cluster.run_json("token", "list")] == ["red", "blue"]


def test_an_expired_or_damaged_token_is_denied_with_its_cause(start_cluster):
    cluster = start_cluster(3)
    token = cluster.run_json("token", "create", "--tenant", "default")["token"]
    job = issue_tenant_token(cluster, "default", "--ttl", "1s")
    wait_until(lambda: len(cluster.run_json("token", "list")) == 1, "the token had expired")

    for view, cause in (
        (job, "expired at 20"),
        (cluster.use_token_text(token[:-3]), "truncated or mistyped"),
        (cluster.use_token_text("secret"), "truncated or mistyped"),
    ):
        creation = view.run("volume", "create", "new", check=False)
        assert cause in assert_error(creation, "permission_denied")
    assert list_names(cluster) == []


def test_invalid_options_create_no_token(start_cluster):
    cluster = start_cluster(3)
    cluster.create_volume("volume")
    tenant = ("--tenant", "default")

    for options in (
        (), ("volume", "--read", "*"), (*tenant, "--read-only"), (*tenant, "--ttl", 0),
        (*tenant, "--ttl", "3651d"), (*tenant, "--read", ""), (*tenant, "--write", "pr-[0-9]"),
        (*tenant, *["--read", "a"] * 33), (*tenant, *["--read", "a" * 128] * 13),
    ):
        assert_error(cluster.run("token", "create", *options, check=False), "invalid_argument")
    assert_error(cluster.run("token", "create", "--tenant", "absent", check=False), "not_found")
    assert_error(cluster.run("token", "revoke", "7", check=False), "invalid_argument")
    assert_error(cluster.run("token", "revoke", "0" * 15 + "1", check=False), "not_found")

    assert cluster.run_json("token", "list") == []


def test_the_largest_token_passes_a_tls_handshake_without_showing_its_patterns(start_cluster):
    cluster = start_cluster(3, "256MiB", uses_namespaces=True)
    patterns = [f"confidential-{index:02}".ljust(48, "x") for index in range(32)]
    view = issue_tenant_token(cluster, "default", *[f"--write={pattern}" for pattern in patterns])
    for _ in range(4):
        view, _ = view.issue_token()

    with capture_packets(cluster, min_bytes=3000) as path:
        view.create_volume(patterns[-1], size="1MiB")

    assert b"confidential" not in path.read_bytes()
    creation = view.run("token", "create", check=False)
    assert "chain of 5" in assert_error(creation, "permission_denied")
