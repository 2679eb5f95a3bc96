# An empty `--config` used the cluster secret

**Found by** an independent tester, as a new user whose shell variable was unset.

**Cause.** An empty path stood for "no option", so the client took `RAMVOL_CONFIG`. On a scheduler that has the cluster secret, and a tenant's job published into the tenant `default`.

**Fix.** Every option of every command refuses an empty value, in one place. `--result-file ""` had written no file in the same way. The C API refuses an empty path too; the C++ API documents it as the default.

**Tests.** `test_empty_value_as_from_an_unset_variable_is_refused`, and `tests/library/c_test.c`.
