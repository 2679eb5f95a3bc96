# An example of outputs failed as written

**Found by** an independent tester, as a new user.

**Symptom.** The second example of `docs/outputs.md` gave `already_exists` after the first. The first also gave `make` a relative `DESTDIR`, which fails in a recursive build.

**Cause.** Both used one name, and no test ran them.

**Fix.** They use different names and an absolute path.

**Test.** `test_output_commands` runs all examples of that page.

**Cost.** None.
