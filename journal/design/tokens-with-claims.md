# Tokens with claims, their revocation, and the rotation of the secret

## Problem

In 0.3.0 a token was an HMAC of a volume id under the cluster secret. Caches needed the secret on every runner, and the secret runs any
binary on every node. No token expired or could be revoked, and the secret could not be changed, because the anchor reads it once.

The options below were compared by reasoning. None of the rejected ones was built.

## Where a token's key comes from

| Option | Verdict |
|---|---|
| From the secret, with a key id | A rotation then either ends every token, which fails the jobs of every tenant, or keeps the old secret able to mint tokens |
| The same, with a list of the tokens that were valid at the rotation | The holder of the old secret can still derive the key of a listed token |
| A random key for each token, stored on every node | Each creation would wait for the whole fleet |
| **A random token key in the access table** | Chosen. Tokens survive a rotation, and the old secret mints nothing. `--revoke-tokens` replaces that key after a leak |

The key is generated with the first token, so a cluster that uses none has no table and no new traffic.

The claims are encrypted because the handshake starts with them, and a job can bind the port of a dead node. It would otherwise read
the branch names in other tenants' patterns. The encrypted form is also what a proxy forwards.

## How a daemon authorizes a tenant's request

| Option | Verdict |
|---|---|
| Match the patterns against the replica's label | Fails for a clone of a cache and for layers, whose names say nothing, and for a node that has no replica |
| A key for each volume, presented once on a connection | The client would track it across reconnections, control connections and proxies |
| **That key in every request** | Chosen. It takes 16 bytes, and the daemon caches the HMAC for each connection |

## Revocation

The node record has 16 KiB, which would hold about 1,000 revocations. A scheduler that revokes each job's token needs more, so the
table has its own pages. A delta is appended, and the log is rewritten after 64 of them.

Releasing a revoked holder's attachment at once was rejected: a mount with `--lease-reads` answers reads until its lease ends, so a
successor must wait for the lapse.

A node whose port refuses connections is not taken for dead. A firewall does the same to a node that still serves its side of a partition.

Dropping a revocation at its token's expiry trusts the wall clocks. A watermark of dropped expiries would be safe against a late clock,
but one jump of the root's clock into the future would then end all new tokens. A margin of one hour was chosen instead.

The first version only failed the mounts of a revoked job. Its system test showed `ramvol run` still waiting for a `sleep` after 30 s, so
`run` now kills the command.

## Running clients in a rotation

| Option | Verdict |
|---|---|
| Leave their connections open | A job connects to the root again when it publishes, and a leaked secret would keep its connections for good |
| Require two secrets in every client's file first | One forgotten runner fails its jobs |
| Send them the new secret | Whoever is connected with a leaked secret gets the next one |
| **Read the file again, or else use an interim token** | Chosen. That token expires, is revocable, and cannot change the cluster |

A client uses the interim token only after its secret was refused. Otherwise an operator could not run `node remove` while a rotation waits
for a dead node.

The first version missed idle clients. A root connection closes after 5 s and a link after 5 minutes, so a job that reads a sealed volume rarely
had no connection, and got no interim token. The client's periodic probe now keeps its connection open.

A daemon must drop the frame with the interim token. Its proxy connections prove the old secret, so it would otherwise pass that token to the
tenant whose frames it forwards.

## Measurements

Seven nodes on one loaded 32-core machine, once on loopback and once in network namespaces with TLS. Three runners with a tenant's token ran
cache jobs without a pause.

| | Loopback | TLS |
|---|---|---|
| Each of eight rotations, of which 1 s is the minimum time of the second step | 1.03 to 1.12 s | 1.05 to 1.10 s |
| Failed jobs meanwhile | 0 of 224 | 0 of 149 |
| Elections of the root group | 0 | 0 |
| `token revoke`, one run | 21 ms | 36 ms |
| From its start until the holder's `ramvol run` had exited | 73 ms | 129 ms |

The time that a full access table adds to a warm restart was not measured.

## Tokens for programs of 0.3.0

A 0.3.0 client sends only the volume id and the mode, and the node must prove the key first. So no token that such a client can use is
distinguishable from another one for the same volume, and none can be revoked alone. New tokens therefore have a new format, and `--legacy` prints the old one.
