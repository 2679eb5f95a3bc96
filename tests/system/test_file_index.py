"""Mounts that read their metadata on demand from the index of a sealed volume."""

import os
import subprocess

import psutil
import pytest

from harness.files import MIB, describe_tree, requires_root
from harness.front_ends import mount_volume
from harness.guest import requires_native_speed, scale_count
from harness.releases import requires_releases, use_released_program
from test_file_handles import encode_handle, open_handle

FILE_COUNT = scale_count(2000)  # In each directory. A tenth of it still gets an index.
# Each script builds on the tree of the one before it. The first makes it too large for one read.
SCRIPTS = (
    f"""for name in a b c d; do mkdir -p $name/sub; (cd $name; seq {FILE_COUNT} | xargs touch); done
    echo first >a/1; echo linked >b/sub/file; ln b/sub/file d/link; ln -s a/1 symlink""",
    "echo second >>a/1; mv b d/sub/moved; rm c/1*; mkdir e; mv a/99 e/renamed",
    "echo third >>d/link; rm -r c; mv d/sub e/sub; mv a/5 a/6; chmod 700 e/sub/moved",
)


def run_script(cluster, script, *options):
    directory = cluster.make_path("cache")
    cluster.run("run", "--cache", f"key:{directory}", "--size", "64MiB", *options, "--",
                "sh", "-ec", f"cd $0; {script}", directory)


def get_version_name(cluster):
    return cluster.run_json("cache", "list")[0]["volume"]


def describe_children(path):
    return describe_tree(path)[-1]


def test_versions_of_a_cache_match_a_local_directory(cluster, tmp_path):
    for script in SCRIPTS:
        run_script(cluster, script)
        subprocess.run(["sh", "-ec", script], cwd=tmp_path, check=True)
    cluster.run("volume", "clone", get_version_name(cluster), "clone")
    with mount_volume(cluster, get_version_name(cluster), "--read-only") as mount:
        assert describe_children(mount.path) == describe_children(tmp_path)
    for script in ("mv e/sub/moved/sub top; echo fourth >>top/file", "rm a/7*"):
        subprocess.run(["sh", "-ec", script], cwd=tmp_path, check=True)
        with mount_volume(cluster, "clone", "--async") as mount:
            subprocess.run(["sh", "-ec", script], cwd=mount.path, check=True)
    with mount_volume(cluster, "clone", "--async") as mount:
        assert describe_children(mount.path) == describe_children(tmp_path)


@requires_root
@pytest.mark.parametrize("options", [("--read-only",), ("--async",)], ids="".join)
def test_handle_opens_an_inode_that_is_not_loaded(cluster, options):
    run_script(cluster, SCRIPTS[0])
    name = get_version_name(cluster)
    with mount_volume(cluster, name, "--read-only") as mount:
        directory, file = (encode_handle(mount.path / path) for path in ("b/sub", "b/sub/file"))
    if "--async" in options:
        cluster.run("volume", "clone", name, name := "clone")
    with mount_volume(cluster, name, *options) as mount:
        with open_handle(mount, file) as descriptor:
            assert os.read(descriptor, 100) == b"linked\n"
        with open_handle(mount, directory) as descriptor:
            assert os.readlink(f"/proc/self/fd/{descriptor}") == f"{mount.path}/b/sub"


def create_sealed_volume(cluster, origin, script):
    """Return the name of a volume with the files that `script` creates."""
    if origin == "cache":
        run_script(cluster, script)
        return get_version_name(cluster)
    directory = cluster.make_path("files")
    name = directory.name
    command = ("sh", "-ec", f"cd {directory}; {script}")
    if origin == "volume import":
        directory.mkdir()
        subprocess.run(command, check=True)
        archive = subprocess.check_output(["tar", "-C", directory, "-c", "."])
        cluster.run("volume", "import", name, "--size", "64MiB", "--seal", input=archive)
        return name
    options = ("--seal",) if origin == "run --seal" else ()
    cluster.run("run", "--volume", f"{name}:{directory}", "--size", "64MiB", "--async", *options,
                "--", *command)
    if origin == "volume seal":
        cluster.run("volume", "seal", name)
    return name


@requires_native_speed
@pytest.mark.parametrize("origin", ["cache", "run --seal", "volume seal", "volume import"])
def test_memory_of_a_mount_does_not_grow_with_the_tree(cluster, origin):
    """The whole tree takes 20 MiB, because each name is long."""
    def measure_mount_bytes(file_count):
        name = create_sealed_volume(cluster, origin, f"seq -f %0250g {file_count} | xargs touch")
        with mount_volume(cluster, name, "--read-only") as mount:
            assert (mount.path / f"{1:0250}").is_file()
            return psutil.Process(mount.process.pid).memory_info().rss

    small_bytes = measure_mount_bytes(1)
    assert measure_mount_bytes(20_000) < small_bytes + 6 * MIB


@requires_releases
def test_previous_release_reads_and_extends_a_cache_with_an_index(cluster, release, tmp_path):
    released = use_released_program(cluster, release)
    for program, script in zip((cluster, released, cluster), SCRIPTS):
        run_script(program, script)
        subprocess.run(["sh", "-ec", script], cwd=tmp_path, check=True)
    for program in (released, cluster):
        with mount_volume(program, get_version_name(cluster), "--read-only") as mount:
            assert describe_children(mount.path) == describe_children(tmp_path)
