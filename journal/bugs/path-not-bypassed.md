# Three kinds of broken path were not bypassed

**Found by.** Independent, model-run tests of the core and of availability.

**Symptom.** Jobs failed if their path to the leader dropped only large packets, or if they had the token of a clone. A rebuild
never ended if its target reached the survivors only through a proxy.

**Cause.** The probe of the direct path was small, and succeeded. A token's client chose proxies among the nodes of its layers,
which refuse to forward. The links of copies knew no other node.

**Fix.** A probe and its answer carry 9 KiB of padding, except on a saturated link, where that caused expiries in `CappedLink.*`.
An older daemon does not pad its answer. Every other round of probes prefers suggested proxies: the volume's members on a client,
and for a copy the proxy of the link between its target and the leader.

The simulator found an election when a link kept its proxy after a repair, and the path to that proxy broke. Such a link now probes
the direct path after 0.5 s of silence. A saturated link keeps its proxy: in `CappedLink` case 2, the second reconnection made writes time out.

**Test.** `PartialFault.APath*`, `RepairedPath.*`, `GroupTest.KeepsTheProxyOfALinkWhileItIsSaturated` and `ProxySelection.*`.
