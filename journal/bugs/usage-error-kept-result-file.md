# An invalid option kept the previous result file

**Found by** an independent tester, as a new user.

**Symptom.** After `--size 16MiBs`, the result file still said `published: true`, from the previous job.

**Cause.** The parser failed before the command's handler, which removes the file.

**Fix.** `run` has a handler for usage errors. It finds the option in the raw arguments, because the parser may have stopped before it, and writes the error there.

**Test.** `test_invalid_option_replaces_the_previous_result`.

**Cost.** None.
