# Why three simulator bounds exceed 10 s

| Test | Bound | Reason |
|---|---|---|
| `SaturatedLink.SlowsDownReads` | 14 s; took 12.4 s | 48 MiB cross a link of 4 MiB/s, which takes 12 s |
| `SaturatedLink.SlowsDownWrites` | 32 s; took up to 29 s | The same bytes go to two followers, which takes 24 s, and a restart repeats some |
| `CappedLink` | None within the cap of 16 s | The link carries a quarter of the load, so each job's share is about 50 KiB/s, and it can have three operations of 512 KiB open. The slowest took 15.5 to 16.2 s |
| A takeover after stopped clocks | 20 s | [Safety forces it](delayed-renewals.md) |

The first two were 40 s. On one of 16 other seeds, the writes of 24 clients took 33.1 s, which was not traced.
