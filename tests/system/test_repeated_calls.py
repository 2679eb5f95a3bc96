import os, time, ctypes
from harness.forked_calls import *
def test_short_outage_fails_no_repeated_call(cluster, writer, reader):
    def poll():
        with open(reader.path / "file") as file:
            while True:
                t = time.monotonic()
                try: os.fstat(file.fileno())
                except OSError as e:
                    print("RESULT", e, time.monotonic() - t, flush=True); raise
                time.sleep(.01)
    (writer.path / "file").touch()
    followers = set(cluster.get_replica_nodes("files")) - {cluster.get_leader("files")}
    pid = fork_call(poll); time.sleep(.5)
    with cluster.pause_daemons(*followers): time.sleep(3)
    time.sleep(6)
    with cluster.pause_daemons(*followers): time.sleep(1.5)
    time.sleep(1.5); os.kill(pid, 9)
    assert wait_for_exit_code(pid) == -9
