# A temporary DNS failure left the service failed

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** An anchor with a host name in `listen`, or in every seed, started before its DNS server. It exited with 2, and systemd never restarted it.

**Cause.** Every failure of `getaddrinfo` was `invalid_argument`, which the units take for a bad configuration. Four callers also replaced the code with that one.

**Fix.** `EAI_AGAIN`, `EAI_SYSTEM` and `EAI_MEMORY` are `system_error`, and the callers keep the code. That covers the monitor and every client. An unknown name stays `invalid_argument`.

**Test.** `test_only_an_unknown_name_is_a_configuration_error` in `tests/system/test_client_seeds.py`.
