# nbdkit ignored SIGTERM after a failed attach

**Found by** a model-run test of the plugin and the C library as a user.

**Symptom.** `nbdkit --user nobody --run COMMAND` never ended, because that user could not read the secret. Only SIGKILL ended the server.

**Cause.** A session blocks the termination signals for its own thread. If the attach after the fork failed, the server stayed to refuse its clients, and the signals stayed blocked.

**Fix.** The plugin restores the signal mask after that failure too.

**Test.** `test_nbdkit_ends_with_its_command_after_a_failed_second_attach`.

## What that test tried without a find

- The C library with extreme offsets, lengths, names and options; 3,000 batches of overlapping operations against a model, through all three kinds of attachment; closing the last handle in a callback; each limit on descriptors; and a signal every 0.2 ms while daemons were killed.
- The plugin with bad parameters, an unaligned size, a write of 64 MiB, and the filters `cow` and `retry`.

A job that is cancelled during the creation of a named volume leaves that volume. That is no bug: another job may use it from the moment it exists, and a job that is cancelled later leaves it too.
