"""The usage that a clone reports."""


def test_used_bytes_of_a_changed_clone_include_its_inherited_metadata(start_cluster, tmp_path):
    cluster = start_cluster(3)

    def run_and_seal(name, script):
        job = ("--volume", f"{name}:{tmp_path}", "--", "sh", "-ec", f"cd $0; {script}", tmp_path)
        cluster.run("run", "--size", "32MiB", "--seal", "--async", *job)
        return cluster.get_volume_info(name)["used_bytes"]

    parent_bytes = run_and_seal("parent", "seq -f %0200g 4000 | xargs touch")
    cluster.run("volume", "clone", "parent", "clone")
    assert 4000 * 200 <= run_and_seal("clone", "touch new") <= parent_bytes + (128 << 10)


def test_used_bytes_count_the_metadata_once_after_the_first_checkpoint(start_cluster, tmp_path):
    cluster = start_cluster(3)
    for script in ("seq -f %0200g 4000 | xargs touch", "seq 3000 | xargs touch"):
        job = ("--cache", f"key:{tmp_path}", "--", "sh", "-ec", f"cd $0; {script}", tmp_path)
        cluster.run("run", "--size", "32MiB", *job)
    version = cluster.get_volume_info(cluster.run_json("cache", "list")[0]["volume"])
    assert version["used_bytes"] == version["stored_bytes"]


def test_used_bytes_of_a_clone_omit_deleted_inherited_files(start_cluster, tmp_path):
    cluster = start_cluster(3)

    def run_and_seal(name, script):
        job = ("--volume", f"{name}:{tmp_path}", "--", "sh", "-ec", f"cd $0; {script}", tmp_path)
        cluster.run("run", "--size", "64MiB", "--seal", "--async", *job)
        return cluster.get_volume_info(name)["used_bytes"]

    run_and_seal("parent", "head -c 20M /dev/urandom > deleted; head -c 1M /dev/urandom > kept")
    cluster.run("volume", "clone", "parent", "clone")
    assert 1 << 20 <= run_and_seal("clone", "rm deleted") < 2 << 20
    cluster.run("volume", "clone", "clone", "small", "--size", "8MiB")
    assert 2 << 20 <= run_and_seal("small", "cp kept copy") < 3 << 20
