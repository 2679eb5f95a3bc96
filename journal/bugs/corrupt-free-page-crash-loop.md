# A flipped bit in the allocator's tables caused an endless crash loop

**Found by** an independent tester.

**Symptom.** With a wrong entry in its free ring, a daemon aborted every 2.56 s. The node stayed `suspect`, so its volumes stayed on two replicas.

**Cause.** The allocator's checks were ordinary aborts. Each next daemon rolled the allocation back, reported to the root, and reached the same page.

**Fix.** A page that should be free and is not now spoils the checksum of the shared tables, so every later daemon refuses the segment, and the node is rebuilt like a dead one. A reference count that would overflow stops only its replica.
Skipping the page was not built: its caller has already been promised one, and the entry may name a page that a send still uses.

**Left as it is.** The root does not declare a node dead whose daemon keeps reporting between crashes. No other cause of such a loop is known.

**Test.** `test_node_with_a_corrupt_descriptor_of_a_free_page_stops_for_good`.
