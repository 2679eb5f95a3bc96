# A second cluster issued the volume ids of the first

**Found by** independent, model-run tests of the core, the connectors and the operator's tools.

**Symptom.** After the loss of every anchor and a second `cluster init` with the same secret, an old token read and overwrote another
job's volume. Running exports and read caches served the wrong volume.

**Cause.** Tokens, layer keys, routes and read caches name a volume by its id, and every cluster counted its ids from the same value.

**Fix.** A root leader that finds its sequence within 2^40 of the start of its epoch moves it to a random one of 2^47 positions
(`ClusterState::randomize_sequence`). That also covers an upgraded cluster, and two recoveries to the same epoch. The cluster id would not:
those recoveries share it. Two clusters that issue a billion ids each overlap with a probability of about 1 in 70,000, and a given old
token matches one of 30,000 live volumes with a probability of 2 in 10^10. No format changes, and it costs nothing.

**Test.** `VolumeIds.DifferBetweenClusters`.
