# Open: a node that restarts with 0.2.0 refuses new tokens

**Found by.** An independent, model-run test of the operator's tools.

**Symptom.** In an upgraded cluster, one anchor restarted with its old `--daemon`. While that node led a volume, every attach with a new token gave `no_quorum`, and `status` was healthy.
The error names the refused handshake.

**Cause.** Such a token [verifies that its peer is a node](token-holder-poses-as-node.md), which an older daemon cannot prove.

**Fix.** None was built. Each option is unsafe, or a new mechanism in a mixed cluster:

| Option | Objection |
|---|---|
| The client falls back to the old handshake | An impostor could claim to be an older node, and forge data |
| The root moves leaderships off the node | The old daemon has no message that makes it hand over its leaderships and keep its replicas. It could also win the next election |
| New followers depose an old leader, and refuse it their votes | If only the old node and a lost one have the last entry, the group has a majority and elects nobody |
| The root refuses, drains or upgrades the node | A rollback looks the same, and is permitted. The root does not know whether such a token exists |

The bug loses no data, and clients with the secret or an earlier token are not affected. The upgrade steps say to change each anchor's `--daemon` first.

**Test.** `test_token_works_after_a_node_has_restarted_with_an_older_daemon`, which is expected to fail.
