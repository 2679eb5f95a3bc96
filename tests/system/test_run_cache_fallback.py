"""`ramvol run --cache` falls back to the next key if it cannot mount a version."""


def test_repeated_key_does_not_hide_the_keys_between(start_cluster, tmp_path):
    cluster = start_cluster(3)
    fill = ("sh", "-c", "cd $0; seq -f %0200g 8000 | xargs touch", tmp_path)
    cluster.run("run", "--size", "64MiB", "--cache", f"large:{tmp_path}", "--", *fill)
    fill = ("touch", tmp_path / "file")
    cluster.run("run", "--size", "2MiB", "--cache", f"small:{tmp_path}", "--", *fill)
    job = ("--cache", f"large,small,large:{tmp_path}:no-save", "--", "ls", tmp_path)
    result = cluster.run("run", "--size", "2MiB", *job)
    assert result.stdout == b"file\n" and b"key=large is skipped" in result.stderr
