# The advice for nested mounts without root never worked

**Found by** an independent, model-run tester, on Linux 6.1 and 6.12.

**Symptom.** The docs and an error said to start a second `ramvol run` for the inner mount. That failed with `fusermount3: Permission denied`.

**Cause.** A FUSE mount without `allow_other` admits only processes whose ids are all its owner's, and `fusermount3` is setuid root.

**Fix.** Both now say to run the job in a user namespace, where no `fusermount3` is needed.

**Test.** `test_user_nests_two_jobs_in_a_user_namespace`.
