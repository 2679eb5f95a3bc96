# A token holder could give another holder forged data

**Found by** an independent, model-run check of the documentation, which allowed the impersonation without naming its effect.

**Symptom.** A process that knew only a read-only token bound the socket of a dead node. Another reader of that volume then printed the process's bytes as the
volume's, with exit code 0.

**Cause.** Both sides of a handshake prove the token's key, and all tokens of one volume and mode have the same key.

**Fix.** Nodes derive an Ed25519 key from the secret, and a token holds a 128-bit digest of its public half. Its holder sends a `Hello` of version 2. The node's first
96 bytes after the handshake are then the key and a signature of the session: of the TLS exporter, or in plaintext of the acceptor's proof. The client delivers no frame
before it has verified them, so no round trip is added. A key for each token would not help, because jobs share one token's text.

The digest is stored as a further member of the token's route, which earlier releases take for a learner that does not answer. An earlier daemon cannot sign, and a
fallback would let an impostor claim to be one. So `token create` asks the root for the nodes' versions, and omits the digest while one is older or unknown.

**Cost.** A signature and its check for each connection with a token, and a listing of the nodes for each `token create`. After a rollback below 0.3.0, new clients need new tokens.
Earlier tokens and clients stay exposed. So did a token that was created after a restart of the root leader while a node was silent, as an independent, model-run test found;
the root now stores each node's version (`test_root_restart.py`).

**Tests.** `tests/system/test_node_impersonation.py`, `test_released_tokens.py`, and `tests/unit/net/node_proof_test.cc`.
