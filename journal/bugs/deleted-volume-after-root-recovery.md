# A deleted volume reappeared after a root recovery

**Found by** one failure of `test_recover_root_restores_volumes_from_node_reports`, which otherwise passed every run that day.

The test deletes each volume that would lose its majority, and killed three of five root voters 70 ms later. One such volume had all three replicas on those voters' nodes.
The recovered root listed it as `unavailable`, so the cluster never settled. No data was lost.

**Cause, from the logs and the code.** Only a surviving voter can have supplied the volume's record, so its copy of the root's state lacked the deletion. Whether its log had that entry is not known.
The manual expects a reappearance only when a node returns, and none did. So this is **open**. If the entry was in the survivor's log, recovery could read it there. That has not been tried.

**Test.** It keeps its workload, and now asserts that no deleted volume is listed. That one assertion is a known issue. It did not fail again in 48 runs.
A first change avoided such a placement instead. A model-run review rejected that, because it hid a possible bug.
