# A trusted job made the files of a pull request trusted

**Found by** an independent tester's reading of the code.

**Symptom.** A job with the cluster secret restored `deps/pr-5`, changed a file and published. The new version had an unrestricted publisher, so `deps/*` gave the pull request's files to a job of `main`.

**Fix.** A clone stores the patterns of its version's publisher, and its publication gets only the rights that both have. The first form of this exempted a job that named the pull request's key in full as a fallback, which left the same hole under another first key.

| When the limits are inherited | Result |
|---|---|
| Always | A pull request that restores `main` from a token with the pattern `main/*` shares no right with it, so no prefix would select its version |
| **If the job's credential may write the restored key, or the earlier publisher the new key** | Chosen. The limits then follow every step to a credential with more rights |

**What remains.** A version without a known publisher, as after `recover-root`, passes on no limits. Otherwise no prefix would ever select its key again.

**Tests.** `test_trusted_job_passes_no_files_of_a_pull_request_on_to_a_prefix`, `test_trusted_job_that_names_the_key_of_a_pull_request_keeps_its_limits`.
