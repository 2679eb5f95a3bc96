# A client could not reach a healthy cluster

**Found by** independent, model-run tests of the operator's tools and of the connectors.

| Symptom | Cause | Fix |
|---|---|---|
| After every node had been replaced in turn, a running mount could not read its layers | A client learned of nodes only from its own requests to the root | It probes one known node every *N* seconds in a cluster of *N* nodes, and at least 3 s apart |
| A node of another cluster at a token's leader hint made every call `permission_denied` | One rejection failed the channel | The client tries the other members and the root. It fails only if all members or the root reject it too, or no member answers until the timeout. A wrong token now takes about 0.3 s to fail |
| One seed that no longer resolved failed every client, and the start of every anchor | It was an error of the configuration | It is skipped unless no seed resolves. `cluster init` still needs all |
| A seed with an IPv6 and an IPv4 address was tried only at the first | The resolver's other results were dropped | All are used. `cluster init` takes the one that answers, and `cluster configure` keeps such a name |
| After the removal of a client's `local_node`, each creation was `not_found` | The default was sent like an explicit `--near` | The creation is repeated without it |

Learning the nodes from a volume's own configuration was rejected: an idle reader sends no request, and so would learn nothing.

**Cost.** 30,000 mounts on 800 nodes add 75 probes a second to the whole fleet. A client that is paused or cut off while all the nodes that it knows are replaced must be restarted.

**Tests.** `tests/system/test_client_seeds.py`.
