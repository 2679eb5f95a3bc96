# An upgrade took down the machines of a popular sealed volume

**Found by.** An independent tester, in a run of 9,900 jobs on 800 nodes.

**Symptom.** Within 2 s of their restart, the daemons with replicas of two popular fixtures lost their leaderships. Their machine had 10,000 half-open connections, and its nodes were declared dead. The upgrade stopped at 502 nodes.

**Cause.** Each idle reader kept two connections to each replica, and renewed every 2.5 s. It reopened a closed connection at once, and answered silence with probes through proxies. The daemon also completed handshakes that their clients had given up.

**Fix.** A reader's node renews for it. Without that, a reader renews on a single connection. Idle connections close, and stay closed. A daemon drops abandoned handshakes. [The design](../design/fleet-connections.md) has the options and what remains.
With 750 idle readers on one machine, a replica now has about 20 sockets, and its restart causes no election.

**Tests.** `NodeRenewals.*`, `NodeRenewalFaults.*`, `DirectRenewals.*`, `IdleLinks.*`, `AdmissionTest.AnswersNoHandshakeThatItsInitiatorHasAbandoned` and `test_idle_reader_keeps_a_short_ttl_through_its_node_and_through_a_pause_of_it`.

**Cost.** New frames at feature level 4. The first request after 5 idle seconds needs a handshake. On a node that has missed a revocation, an idle reader learns of it after up to 3.5 s instead of at once.
If the node fails, a reader's own renewal has 4.8 s instead of 7 s to succeed.
