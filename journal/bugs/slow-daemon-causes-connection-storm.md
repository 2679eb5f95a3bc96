# A slow daemon made its clients and peers open more connections

**Found by.** An independent tester, in a run of 30,000 jobs on 800 nodes, and by reading the code.

**Symptom.** On saturated CPUs a job had 31 sockets instead of 10. On one machine, a pause of all daemons for 3 s made each attached job open 17 connections, and the daemons about 35 each.

**Cause.** Five mechanisms took a late answer for a fault. A client probed all members after 0.2 s. A link probed its node directly after 1 s and through two proxies after 1.5 s, and reconnected after 2 s. A mount's second thread did all that again after 3 s.
A starting job left its gateway after 0.4 s, of which the gateway itself may use 0.25 s. And the daemon's peers waited behind all those handshakes.

**Fix.** Each mechanism now needs evidence of the fault that it is for, and the handshakes of nodes have a queue of their own. [The design](../design/connections-on-demand.md) has the options and figures.

**Tests.** `ConnectionCounts.*`, `StandbyRenewals.*`, `NodeRenewals.AlsoServeTheStandbyOfABlockedReader`, `WaitingJob.StaysWithASlowGatewayThatHasAnsweredTheHandshake`, `WaitingJob.ConnectsEverMoreSlowlyToNodesThatAcceptAndStaySilent`,
`AdmissionTest.NodePassesABacklogOfClientsKeyExchanges`, `AdmissionTest.KeepsRoomForNodesBesideClientsWithTheSecret` and `HandshakeAdmission.*`.

**Cost.** A client whose route names a leader on a lost machine finds the new one after 0.7 s instead of 0.2 s. A path that breaks only after TCP has acknowledged the last byte is bypassed 3 s later.
