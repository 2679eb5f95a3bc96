# The audit log missed readers that attached through their node

**Found by** an independent, model-run tester. No release had it.

**Symptom.** Twenty readers of a sealed volume left one `attach_reader` line.

**Cause.** Only a replica wrote that line, and a reader that takes its node's renewal as its attachment asks no replica.

**Fix.** The node writes the line when it answers such a poll. A replica's answer to a forwarded renewal now names the volume's tenant.

**Test.** `test_the_audit_log_has_each_reader_of_a_sealed_volume`.

## A replaced volume accepted such readers too

Another tester mounted `replaced.ID` by that name, in 8 of 8 jobs, which kept the volume alive. Only a replica refused a new reader. A node that has seen the replacement now sends it to a replica.

The first version of the audit's fix made a forwarded renewal ask for the parameters, which a replica took for an attach. So it refused the renewals of a replaced volume's nodes, and no test noticed. `NodeRenewals.KeepAReplacedVolumeOnlyForItsReaders` now covers both.
