# Read-only tokens locked out the writer

**Found by.** Independent, model-run tests of the connectors and of availability.

**Symptom.** With 517 remote readers, a writer with a token could not connect until its attachment had lapsed. The readers past
the limit got only `no_quorum`.

**Cause.** Both modes shared 1,024 connections for each volume, and a remote client has two.

**Fix.** Each mode has 2,048. Read-only tokens may take 3/4 of a node's connections, and all tokens 7/8. A refused connection gets
a frame that names the limit, which a current client adds to its error. The error's code is still `no_quorum`.

**Test.** `test_readers_at_their_limit_do_not_keep_out_the_writer` and
`AdmissionTest.KeepsRoomForWritersAndPeersAndNamesTheLimit`.
