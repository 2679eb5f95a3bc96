# `get_remaining_time()` was always 0

**Found by** an independent, model-run test of the connectors.

**Cause.** The public attachment wraps the session to make it thread-safe, and did not override this method, whose default returns 0.

**Fix.** It forwards the call, as it does every other virtual method.

**Test.** `test_program_passes[remaining_time]` in `tests/system/test_library_lifetime.py`.
