# A link in place of a directory before `..` took a job's writes

**Found by** an independent, model-run test of the mount.

**Symptom.** A job used `outer/../job`, or a link in `outer` whose target started with `..`. `outer` was then replaced by a symbolic link. Later writes went elsewhere, and `run` exited with 0.

**Cause**, by reading. `run` does not watch a directory that the path leaves through `..`, and compares only the text of a link's target.

**Fix.** `run` refuses such a path, and names the resolved one. To resolve the path again in each check would miss a replacement that is undone within 100 ms.
Three cases stay allowed, because no job can redirect them with a link: a leading `..`, for which the kernel looks up no name; a directory in `/`, as for `/var/run -> ../run`; and without root, one whose parent the user cannot write.

**Tests.** `test_path_with_a_directory_before_dot_dot_is_refused` and `test_link_whose_target_leaves_a_directory_through_dot_dot_is_refused`.
