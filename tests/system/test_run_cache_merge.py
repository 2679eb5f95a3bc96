"""With `merge`, concurrent jobs add their changes to one cache."""

import contextlib
import json
import os
import re
import subprocess
import sys

import pytest

from harness import random_changes
from harness.guest import requires_native_speed
from harness.programs import EXIT_CODES
from harness.waiting import wait_until

# Prints every attribute that a merge keeps, except for the times of directories.
LIST_TREE = r"""
find . -mindepth 1 \( -type d -printf '%p %m %U:%G\n' \) \
    -o -printf '%p %y %m %U:%G %s %b %n %T@ %l\n' | sort
find . -type f | sort | xargs -r cksum
find . | sort | xargs /usr/bin/python3 -c 'import os, sys
for path in filter(os.path.exists, sys.argv[1:]):
    print(path, [(name, os.getxattr(path, name)) for name in sorted(os.listxattr(path))])'
"""


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(3, "512MiB")


class Job:
    """A job that has restored its cache and run `script`, and that ends with finish()."""

    def __init__(self, cluster, script, keys="key", options="merge,size=16MiB", prefix=()):
        directory, self.result_path = cluster.make_path("cache"), cluster.make_path("result.json")
        self.process, self.log_path = cluster.spawn(
            "run", "--result-file", self.result_path, "--cache", f"{keys}:{directory}:{options}",
            "--", "bash", "-ec", f"cd $0\n{script}\necho ready; cat", directory,
            stdin=subprocess.PIPE,
        )

    def wait_until_ready(self):
        def is_ready():
            assert self.process.poll() is None, self.log_path.read_text()
            return "ready\n" in self.log_path.read_text()

        wait_until(is_ready, "the job has run its script", 120)
        return self

    def finish(self):
        """Return the entry of `caches` in the result file."""
        self.process.stdin.close()
        assert self.process.wait(120) == 0, self.log_path.read_text()
        return json.loads(self.result_path.read_text())["caches"][0]


def start_job(cluster, script, **options):
    return Job(cluster, script, **options).wait_until_ready()


def finish_together(jobs, fault=lambda: None):
    for job in jobs:
        job.wait_until_ready()
    for job in jobs:
        job.process.stdin.close()
    fault()
    return [job.finish() for job in jobs]


def run_script(cluster, script, keys="key", options="size=16MiB"):
    directory = cluster.make_path("cache")
    job = ("--cache", f"{keys}:{directory}:{options}", "--", "bash", "-ec", f"cd $0\n{script}")
    return cluster.run("run", *job, directory).stdout.decode()


def list_files(cluster, keys="key"):
    script = "find . -mindepth 1 -type d -printf '%P/\\n' -o -printf '%P=' -exec cat {} \\;"
    return sorted(run_script(cluster, script, keys, "no-save").split())


BASE_TREE = """
mkdir -p kept/deep moved/inner removed/inner emptied becomes_file many
for name in kept/{same,appended,truncated,chmod,attribute,touched,renamed,linked,punched} \
    kept/deep/file moved/{file,inner/file} removed/inner/file emptied/file becomes_file/file \
    becomes_directory kept/first_link; do
  head -c 10000 /dev/urandom > $name
done
ln kept/first_link kept/deep/second_link; ln kept/same moved/inner/link
/usr/bin/python3 -c 'import os
for path in ("kept", "kept/attribute"): os.setxattr(path, "user.old", b"1")'
"""

ALL_CHANGES = """
echo more >> kept/appended; truncate -s 5000 kept/truncated; chmod 4711 kept/chmod
/usr/bin/python3 -c 'import os
for path in ("kept", "kept/attribute"): os.removexattr(path, "user.old")
for path in ("kept/deep", "kept/attribute"): os.setxattr(path, "user.new", b"2")'
touch -d 2001-02-03 kept/touched; mv kept/renamed new_name; ln kept/linked link
fallocate -p -o 4096 -l 4096 kept/punched; echo changed > kept/first_link
chmod 2750 kept/deep; chown 7:8 kept/deep
mv moved kept/arrived; rm kept/arrived/file; rm -r removed emptied/file becomes_file
echo file > becomes_file; rm becomes_directory; mkdir becomes_directory
mkdir -p new/inner; head -c 3000000 /dev/urandom > new/inner/large; ln -s target new/symlink
chown -h 5:6 new/symlink; mkfifo new/fifo; mknod new/device c 1 3; touch new/empty
echo data | dd of=new/sparse bs=1M seek=100 status=none; truncate -s 1G new/sparse
echo temporary > temporary; rm temporary
"""


# Without the 1,000 files the versions have no index.
@pytest.mark.parametrize("file_count", [0, 1000])
def test_merge_applies_every_kind_of_change(cluster, file_count):
    run_script(cluster, f"{BASE_TREE}\nseq -f many/%g {file_count} | xargs -r touch")
    job = start_job(cluster, f"{ALL_CHANGES}\n({LIST_TREE}) > {cluster.directory}/expected")
    run_script(cluster, "echo other > other")
    assert job.finish()["merged"]
    assert run_script(cluster, f"test -s other; rm other\n{LIST_TREE}") == (
        (cluster.directory / "expected").read_text()
    )


def test_random_changes_merge_exactly_and_beside_any_others(cluster, is_full_size):
    def change_tree(seed, count):
        return f"{sys.executable} {random_changes.__file__} {seed} {count}"

    expected_path = cluster.make_path("expected")
    run_script(cluster, f"{change_tree(0, 200)}; mkdir many; seq -f many/%g 500 | xargs touch")
    for seed in range(1, 150 if is_full_size else 5):
        job = start_job(cluster, f"{change_tree(seed, 40)}; touch x; ({LIST_TREE})>{expected_path}")
        run_script(cluster, "touch other")
        assert job.finish()["merged"]
        job = start_job(cluster, f"""rm other; ({LIST_TREE}) | diff - {expected_path}
            {change_tree(-seed, 60)}; rm x""")
        run_script(cluster, f"{change_tree(1000 + seed, 60)}; rm x")
        assert job.finish()["merged"], job.log_path.read_text()


def test_merge_keeps_what_the_other_job_has_changed(cluster):
    run_script(cluster, """
        mkdir removed gone blocked; for name in both touched unchanged deleted removed/old \
            gone/old gone/touched blocked/old; do echo base > $name; done""")
    job = start_job(cluster, """
        echo mine | tee both gone/new blocked/new tree; touch touched deleted gone/touched
        cat unchanged; rm -r removed""")
    run_script(cluster, """
        rm -r deleted gone blocked; mkdir -p tree/inner
        echo theirs | tee both touched unchanged removed/new blocked tree/inner/file""")
    assert job.finish()["merged"]
    assert list_files(cluster) == [
        "blocked/", "blocked/new=mine", "both=mine", "gone/", "gone/new=mine", "removed/",
        "removed/new=theirs", "touched=theirs", "tree=mine", "unchanged=theirs",
    ]


def test_job_whose_key_has_not_moved_publishes_its_clone(cluster):
    cache = start_job(cluster, "echo mine > file").finish()
    assert (cache["published"], cache["merged"]) == (True, False)
    assert list_files(cluster) == ["file=mine"]


def test_shards_of_a_fallback_merge_only_their_changes(cluster):
    run_script(cluster, "echo base > base", "main")
    jobs = [Job(cluster, f"echo {name} > {name}", keys="branch,main") for name in "ab"]
    assert sorted(cache["merged"] for cache in finish_together(jobs)) == [False, True]
    assert list_files(cluster, "branch") == ["a=a", "b=b", "base=base"]
    assert list_files(cluster, "main") == ["base=base"]


def test_merge_applies_no_inherited_file_after_a_flattening(cluster):
    run_script(cluster, "echo base | tee changed deleted")
    for index in range(16):
        run_script(cluster, f"echo {index} > counter")
    job = start_job(cluster, "echo mine > mine")
    run_script(cluster, "echo theirs > changed; rm deleted")
    assert cluster.run_json("volume", "info", get_version(cluster))["layers"] == []
    assert job.finish()["merged"]
    assert list_files(cluster) == ["changed=theirs", "counter=15", "mine=mine"]


@pytest.mark.parametrize("has_new_first_keys", [False, True])
def test_only_a_merge_copies_the_layers(cluster, has_new_first_keys):
    layer_counts = []
    for index in range(33):
        key = f"key/{index if has_new_first_keys else 0:02}"
        run_script(cluster, f"echo {index} > {index}", f"{key},key/*", "merge,size=2MiB")
        layer_counts.append(len(cluster.run_json("cache", "list")[-1]["layers"]))
    assert layer_counts == [*range(31), 0, 1]
    assert list_files(cluster, key) == sorted(f"{index}={index}" for index in range(33))


def get_version(cluster):
    return cluster.run_json("cache", "list")[0]["volume"]


@pytest.mark.parametrize("deleted_key", ["branch", "main"])
def test_job_publishes_nothing_after_a_deletion_of_its_key(cluster, deleted_key):
    run_script(cluster, "echo poison > poison", "main")
    job = start_job(cluster, "cp poison copy", keys="branch,main")
    cluster.run("cache", "delete", deleted_key, check=False)
    run_script(cluster, "echo clean > clean", "branch")
    assert not job.finish()["published"]
    assert "was deleted after this job had started" in job.log_path.read_text()
    assert list_files(cluster, "branch") == ["clean=clean"]


def test_merge_that_does_not_fit_keeps_the_version(cluster):
    job = start_job(cluster, "head -c 10M /dev/zero > mine")
    run_script(cluster, "head -c 10M /dev/zero > theirs")
    assert not job.finish()["published"]
    assert "the merged files exceed size=16 MiB" in job.log_path.read_text()
    assert run_script(cluster, "ls") == "theirs\n"
    assert len(cluster.run_json("volume", "list")) == 1


def test_only_a_job_evicts_the_version_beside_which_its_clone_does_not_fit(cluster):
    cluster.run("tenant", "create", "team", "--quota", "40MiB")
    team = cluster.use_tenant("team")
    job = start_job(team, "echo mine > mine")
    run_script(team, "head -c 8M /dev/zero > theirs")
    team.run("tenant", "update", "team", "--quota", "20MiB")
    assert not job.finish()["published"]
    assert team.run("cache", "export", "key", check=False).returncode == EXIT_CODES["no_space"]
    assert len(team.run_json("cache", "list")) == 1
    job = start_job(team, "test ! -e theirs")
    job.finish()
    assert "warning: cache key=key starts empty" in job.log_path.read_text()


def test_steps_merge_with_the_token_of_a_tenant(cluster):
    cluster.run("tenant", "create", "team", "--quota", "100MiB")
    client, _ = cluster.issue_token("--tenant", "team", "--read", "key", "--write", "key")
    directories = [cluster.make_path(name) for name in "ab"]
    with contextlib.ExitStack() as stack:
        for name, directory in zip("ab", directories):
            client.run("mount", "--cache", "key", directory, "--merge", "--size=16MiB", "--detach")
            stack.callback(client.run, "unmount", directory, check=False)
            (directory / name).write_text(f"{name}\n")
        for directory in directories:
            client.run("unmount", directory, "--publish")
    assert list_files(client) == ["a=a", "b=b"]


@pytest.mark.parametrize("is_concurrent", [False, True])
def test_trusted_job_passes_no_files_of_a_pull_request_on_to_a_prefix(cluster, is_concurrent):
    cluster.run("tenant", "create", "team", "--quota", "200MiB")
    trusted, _ = cluster.issue_token("--tenant", "team")
    untrusted, _ = cluster.issue_token("--tenant", "team", "--read", "*", "--write", "deps/pr-*")
    keys = "deps/pr-5,deps/main"
    run_script(trusted, "echo main > origin", "deps/main")
    job = is_concurrent and start_job(trusted, "echo 1 > trusted", keys=keys)
    run_script(untrusted, "echo untrusted > origin", keys)
    job = job or start_job(trusted, "echo 1 > trusted", keys=keys)
    assert job.finish()["merged"] == is_concurrent
    run_script(trusted, "echo 2 > trusted", keys)
    for fallback_keys in ("deps/pr-7,deps/*", "deps/pr-8,deps/pr-7"):
        run_script(trusted, "touch trusted", fallback_keys)
    assert list_files(trusted, "deps/release,deps/*") == ["origin=main"]
    assert list_files(untrusted, "deps/pr-6,deps/*") == ["origin=untrusted", "trusted=2"]


def count_clones(cluster):
    logs = "".join(path.read_text() for path in cluster.directory.glob("**/*.log"))
    return len(re.findall(r"action=restore_cache", logs))


@requires_native_speed
def test_each_of_64_concurrent_jobs_merges_once(cluster):
    options = "merge,size=2MiB"
    jobs = [Job(cluster, f"echo {index} > {index}", options=options) for index in range(64)]
    caches = finish_together(jobs)
    assert all(cache["published"] for cache in caches)
    assert count_clones(cluster) == 64 + 63
    assert list_files(cluster) == sorted(f"{index}={index}" for index in range(64))


@requires_native_speed
def test_eight_ccache_shards_hit_all_files_although_daemons_are_killed(cluster, tmp_path):
    for index in range(160):
        (tmp_path / f"{index}.c").write_text(f"int function_{index}(void) {{ return {index}; }}\n")
        os.utime(tmp_path / f"{index}.c", (0, 0))  # ccache distrusts a file that is too new.

    def run_round(first_shard, node_name):
        """Return the number of hits. Each shard compiles what another has in the round before."""
        log_paths = [cluster.make_path("statistics") for _ in range(8)]
        jobs = [
            Job(cluster, f"""
                unset ${{!CCACHE_@}}; export CCACHE_DIR=$PWD CCACHE_STATSLOG={log_path}
                cd {tmp_path}
                for index in $(seq {(first_shard + shard) % 8} 8 159); do
                  ccache cc -c $index.c -o $index.o
                done""")
            for shard, log_path in enumerate(log_paths)
        ]
        caches = finish_together(jobs, lambda: cluster.kill_daemons(node_name))
        assert all(cache["published"] for cache in caches)
        return sum(path.read_text().count("direct_cache_hit") for path in log_paths)

    root_leader = next(node["name"] for node in cluster.list_nodes() if node["root_leader"])
    assert run_round(0, root_leader) == 0
    assert run_round(1, "node-1") == 160
    assert run_round(2, "node-2") == 160
