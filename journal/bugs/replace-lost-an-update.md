# A job replaced a publication that was later than its input

**Found by** an independent, model-run tester, with concurrent jobs that increment a counter: `--output n:out:replace --volume n:in:ro`. No release had it.

**Symptom.** Job A read version 1, job B published version 2, and A then replaced that. Both exited with 0. Near the tenant's quota, 32 of 142 to 174 of 340 successful jobs lost an update. Without a quota, 3 of 1,882 did.

**Cause.** Since a job [sends its requests together](../../docs/design/job-requests.md), its lookup no longer followed the creation of its output. The root answers a lookup at once, but chooses the volume to replace only when it places the output, which can wait.

**Fix.** All other volumes of a job wait for each output with `replace`. The tester proposed to order only a reader of the same name. But a job whose other input is older than a rival's would then still replace that rival's output.

**Cost.** Such a job waits for the root twice at its start, if it has another volume.

**Test.** `test_job_reads_its_input_only_after_the_root_has_chosen_the_volume_to_replace`.
