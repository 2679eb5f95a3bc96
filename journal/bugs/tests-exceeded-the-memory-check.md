# Tests that start an anchor failed beside other tests

**Found by** three tests of `test_anchor.py` that failed at once beside other runs. `test_init_needs_one_address_of_each_seed` had failed earlier with anchors that were not ready.

**Cause.** The tests. An anchor refuses to start if the segments of all running anchors exceed the machine's memory, and its log said so. The clusters of concurrent tests reserve far more than they use.

**Fix.** Four files now pass `--allow-overcommit`, as the clusters do. The three tests of that refusal keep running without it.
