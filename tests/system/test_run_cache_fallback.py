"""`ramvol run --cache` falls back to the next key if it cannot mount a version."""

import subprocess

import pytest

from harness.waiting import wait_until


def test_repeated_key_does_not_hide_the_keys_between(start_cluster, tmp_path):
    cluster = start_cluster(3)
    fill = ("sh", "-c", "cd $0; seq -f %0200g 8000 | xargs touch", tmp_path)
    cluster.run("run", "--size", "64MiB", "--cache", f"large:{tmp_path}", "--", *fill)
    fill = ("touch", tmp_path / "file")
    cluster.run("run", "--size", "2MiB", "--cache", f"small:{tmp_path}", "--", *fill)
    job = ("--cache", f"large,small,large:{tmp_path}:no-save", "--", "ls", tmp_path)
    result = cluster.run("run", "--size", "2MiB", *job)
    assert result.stdout == b"file\n" and b"key=large is skipped" in result.stderr


@pytest.mark.long_fault
def test_version_with_an_unreadable_layer_before_its_checkpoint_is_skipped(start_cluster, tmp_path):
    cluster = start_cluster(9, "256MiB")
    cluster.wait_until_settled()
    nodes = {node["name"]: node for node in cluster.list_nodes()}
    idle_name = next(name for name, node in nodes.items() if not node["root_voter"])

    def run_script(script, *options):
        job = ("--cache", f"key:{tmp_path}", "--", "sh", "-ec", f"cd $0; {script}", tmp_path)
        return cluster.run("run", "--size", "16MiB", *options, *job)

    # A failover of the root would give it the time to find the layer unavailable by itself.
    def publish_away_from_the_root_leader():
        cluster.run("cache", "delete", "key", check=False)
        run_script("echo data > file", "--near", idle_name)
        names = cluster.get_replica_nodes(cluster.run_json("cache", "list")[0]["volume"])
        return not any(nodes[name]["root_leader"] for name in names) and names

    layer_nodes = wait_until(publish_away_from_the_root_leader, "a version was placed", 60)
    other_name = next(name for name in nodes if name not in layer_nodes)
    run_script("seq 3000 | xargs touch", "--near", other_name)  # Enough for a checkpoint.
    with cluster.pause_daemons(*layer_nodes):
        result = run_script("test ! -e file || cat file; touch cold")
    assert result.stdout == b"" and b"is skipped" in result.stderr
    assert b"keeps its version" in result.stderr
    cluster.wait_until_settled()
    assert run_script("test ! -e cold; cat file").stdout == b"data\n"


@pytest.mark.parametrize("has_later_version", [False, True])
def test_job_that_fills_its_clone_deletes_only_the_version_that_it_restored(
    start_cluster, has_later_version
):
    cluster = start_cluster(3)

    def make_arguments(script):
        directory = cluster.make_path("cache")
        return ("run", "--cache", f"key:{directory}:size=2MiB", "--",
                "sh", "-c", f"cd $0; {script}", directory)

    cluster.run(*make_arguments("head -c 1M /dev/zero > first"))
    script = "head -c 3M /dev/zero > large; echo filled; cat; exit 17"
    process, log_path = cluster.spawn(*make_arguments(script), stdin=subprocess.PIPE)
    wait_until(lambda: "filled" in log_path.read_text(), "the job has filled its clone")
    if has_later_version:
        cluster.run(*make_arguments("mv first second"))
    process.communicate(timeout=30)
    assert process.returncode == 17
    assert ("key=key is deleted" in log_path.read_text()) != has_later_version
    assert cluster.run(*make_arguments("ls")).stdout == (b"second\n" if has_later_version else b"")
