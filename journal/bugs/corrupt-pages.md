# Corrupt pages stopped a salvage, a copy or a repair

**Found by** an independent, model-run test of the operator's tools, and the project's simulator.

| How it showed | Cause | Fix |
|---|---|---|
| One corrupt page failed a whole salvage | The source refused each chunk with such a page | It sends the chunk, with the stored checksums and a mark that earlier releases take for a refusal. The salvage waits 3 s for a repair if another replica answers. Then it leaves zeros, and warns |
| A leader with a corrupt page committed nothing while one follower was down and the other needed a copy | The same | None. Copying the page as corrupt [lost data](copy-spreads-corrupt-page.md), and was undone |
| `volume verify` repaired about 768 pages, and exited 1 | 64 requests in each heartbeat, for 3 s. Pages that no member had could also take all 64 | Each repair sends the next request, and the requests rotate. The scan waits while the table of repairs is full, and the report while repairs succeed |

A group still stops if its longest log has a corrupt uncommitted entry while the third replica is down. That replica may have completed the entry's majority, so the
entry may be acknowledged. Dropping it could lose a write, and no reachable node has its content.

**Tests.** `CorruptPages.*`, `CorruptLeader.*`, `test_salvage_reports_a_corrupt_page_and_copies_the_others`.
