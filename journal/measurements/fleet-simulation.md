# Simulating 1,000 nodes with full-size volumes

**Problem.** Upgrades, pauses and rebuilds had run on at most 800 idle real nodes, with megabytes of data. The
design target is 1,000 nodes with 240 GB each, which no machine of ours holds. Production code must not know
that it is simulated. All figures here are simulated; [scale-0.2.md](scale-0.2.md#simulated-fleet-c5) has the later ones.

## Bytes that are not stored

| Option | Verdict |
|---|---|
| Store a scaled-down volume, and let each page weigh thousands on the link | Rejected on paper. A rack's 4,800 volumes still take gigabytes, and a chunk of 60 MB or more runs into the timeouts for slow links, which no real chunk does |
| Delay the one chunk of a one-page volume by the time of 2 GB | Rejected on paper: the same timeouts, and no scheduling, round trips or change of source |
| **Store the last page, and cut the source's answer in the network** | Chosen: 30 lines. A chunk that covers a range and has no pages is valid, so the target asks for the next range. It makes every round trip of a real copy, with the default tuning |

It does not model the copying of memory, a second pass over changed pages, or the progress that the root shows.
A rack's rebuild took a quarter of an hour of CPU time as 18 million chunks of 512 KiB. We did not repeat it at full
size with chunks of 128 KiB.

Segments of 282 GB do not fit 1,000 times into 47 bits of address space. Pages are first used in address
order, so the simulator maps the tables and one GiB, followed by a guard page.

## What it found

Nothing that broke a ban of the scenarios, and nothing per node that grows with the fleet.

| Finding | Cause | Change |
|---|---|---|
| A node's rebuild took twice the time that the links allow | One source served 7 or 8 copies, against a mean of 3.5 | [Placement](../design/placement.md#spreading-a-rebuild) |
| One stall of 2.3 s among 1,908 elections | Most likely a split vote, which cost a second election timeout. Smaller runs showed those in their traces | One of the two candidates retries after a quarter of a timeout (`a534906`). The next run had at most 1.4 s among 1,909 |
| The p99 rose about tenfold during a rebuild | Writes wait behind chunks on a full first-in, first-out link | [Smaller chunks](../design/placement.md#spreading-a-rebuild) make that 2.2 times |
| With a rack down, 85% of data is 90.7% of reservations, so creations are refused | The index's 2.5% | None. The sizing guide allows for it |

## Wrong guesses

- At first a tenth of all elections split their vote, and each node had 63 connections instead of 33. Both went
  away when the daemons started at random times: they had all started in the same microsecond, and kept their
  timers in phase.
- We expected to make the simulator several times faster. It takes 4 to 8 ms per node and simulated second, and the
  profile is flat: cache misses on 120,000 replicas, whose heartbeats are 640 of a node's 727 frames per second.

| Change, by itself | CPU time |
|---|---|
| Huge pages for the heap | -19% |
| One delivery for the frames of one flush, and a hash table of sockets | -14% |
| Huge pages for the segments | None, and half as much memory again. Not kept |

## The runs

The full-size runs took up to an hour each, on a machine that others shared, while the product changed. Those in
the documentation are from the code of `9b5f3ac` (the upgrades, the rack, `pause-both`) and `a534906`, give or take unrelated commits, and of
`57fdbb8` for the loss of one node. The pauses, the one-minute upgrade and the rack also pass on 100 nodes with seeds 2
to 4 at `d6f71cd`. An earlier ten-minute upgrade of 800 nodes with 30,000 volumes
also had no election, rebuild or error in 3.6 million operations, and a longest stall of 51 ms.

## With credits, and R7 to R9

A simulated second of 1,000 nodes takes 7 s, so the ten-minute upgrade takes 69 minutes; the two runs that we once stopped after 50 were not stuck. The profile is still flat: the largest function,
the prefetch of a replica's slot, has 5%, and the allocator about 12%. The time is the production code's heartbeats, so we ran four scenarios side by side instead of changing it.

| Finding | Change |
|---|---|
| Credits cut an answer with a payload into frames, which the model of unstored pages could not decode | It now redirects the request, so the answer has no payload. Those pages take no credit, so the simulated rebuild is paced only by its requests |
| The first capped link had only the fleet's light load, so a quarter of it was twice the heartbeats, and 41 groups held elections | The capped node now has the peak rate. Heartbeats need no credit, so that limit remains |
| With the first credits, 4 to 6 writers on the capped node lapsed, and single writes waited 59 s | Fixed in [flow control](../design/flow-control.md). A cap during an upgrade still had 1 election and 2 errors at `1147925` |
