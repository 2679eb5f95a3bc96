# An import misread times with an exponent, and an export changed attribute names for bsdtar

**Found by** an independent, model-run tester. The wrong value was found during the fix.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An import refused `mtime=1e-09`, and read `1.2345678912e-05` as 1.23 s | Python's `tarfile` writes times below 0.1 ms with an exponent. The parser ignored everything after nine decimals | It reads a negative exponent, and refuses other characters | `test_import_reads_the_times_that_python_writes_with_an_exponent` |
| bsdtar extracted the attribute `user.50%` as `user.50%25` | The export escaped every `%`, as GNU tar does, and only GNU tar decodes that | A `%` is escaped only before `25` or `3D` | `test_attribute_names_with_a_percent_sign_survive_gnu_tar_and_bsdtar` |

A pax key cannot contain `=`, so bsdtar still extracts that as `%3D`. Its own kind of record would give it the right name beside the wrong one, and make GNU tar print a warning.
