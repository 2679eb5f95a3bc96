# Leads about the connectors and `run`

Independent, model-run tests suspected these, and had no time to show them. The tests are in `tests/system`.

| Lead | Result | Test |
|---|---|---|
| A failed attach hangs `nbdkit --run`, or exits 0 | [Fixed](connector-errors.md) | `test_failed_attach_is_the_exit_code_of_nbdkit` |
| `nbdkit -r` takes the write attachment | Fixed there | `test_read_only_nbdkit_attaches_as_a_reader` |
| An error prints a misplaced token | Fixed there | `test_misplaced_credential_is_not_printed` |
| `ramvol read` fails on a non-blocking pipe | Fixed there | `test_read_and_write_wait_for_a_non_blocking_pipe` |
| A removed `local_node` fails creations | [Fixed](client-cannot-reach-cluster.md) | `test_creations_succeed_after_the_removal_of_the_local_node` |
| A test of SIGTERM under load failed once | [Not reproduced](../design/nbd-export.md#one-unexplained-test-failure) in about 3,400 runs. `ramvol nbd` was rewritten since | `test_sigterm_under_load_keeps_every_completed_write` |
| Exit code 0 can publish nothing | See below | |

## Exit code 0 without a publication

`run` can exit with 0 and publish no changed clone in two cases: the copy of its layers fails, or the root gives the publication an error or no answer. Both print a warning, and set `published`
to false in the result file. [The manual](../../docs/caches.md#what-is-published) lists both, because a cache that cannot be saved should not fail a build that succeeded. The README's example
promised more, and was corrected.

## A test that failed once on an overloaded machine

That was `test_lapsed_or_killed_run_neither_seals_nor_deletes_under_a_successor`. It passed 48 of 48 runs on one CPU, eight at a time and most beside 24 busy loops.
It fails if all daemons stall for 4 s while the ttl of a `--rm` volume runs (3 of 3), and not after 2 s. Such a stall is an outage, which [restarts the ttl](outage-ends-ttl.md) on purpose, so the
successor's `--wait 30s` ends first. This fits the failure, whose output was not available. The test is unchanged.
