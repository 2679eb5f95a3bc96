# Departures from the starting protocol, and why they are as safe

## A replaying replica acknowledges entries

The starting design has a replica acknowledge nothing until it is whole. But after a copy pass it must
receive the log up to its floor, and the leader learns what it has only from acknowledgements. So it
acknowledges what it stores. Entries up to the floor are already committed. Once it holds an entry beyond
the floor it holds the floor too, applies through it, and is whole. A commit therefore never depends on
a replica that could not campaign. During a pass it acknowledges nothing, as designed.

## The copy order is a heartbeat

A separate "start copying" message can be delayed until the follower has caught up, and would then throw
away acknowledged entries. Here the leader names a source on an ordinary append at the start of its log.
The follower copies only if it lacks that entry, which is committed; so nothing that it has acknowledged
at or after that index can ever commit.

## A corrupt page does not stop apply

A partial write must merge with the old page. If that is corrupt, waiting for a repair would deadlock:
the other replicas have applied the write, and no longer hold the old version. Instead the merged page
is stored with a checksum that cannot match. It is never served, and is repaired from a peer with the new
version. Copy passes are not needed as a fallback.

## Throttling by credit

Stopping the writer while a follower lags by more than 32 MiB would stall it after every daemon restart,
when the follower returns with a large lag. Instead a lagging member earns the leader one page for every
two that it stores. The lag shrinks and the writer never stops. The same rule halves each copy pass from
the third on.

## Restart loops

Resuming a term resets the check-quorum timer. A leader that can send but not receive, and restarts every
second, would then never step down, and its heartbeats would keep the followers from voting. The time of
the last contact with a majority is therefore in the segment, and heartbeats say whether it is recent.

## A stale append is answered with a term only

An append response does not name the request's term. If the sender of a stale append has meanwhile won
the responder's term, it would read that response as current. So the reply is a refused pre-vote, which
carries the term and nothing else.

## The aged renewal index

A successor needs the full duration on the leader's unadjusted clock. A flag for that in the grant would
be wrong if a renewal sits unapplied before it in the log. The grant names the renewal that has aged
instead, and apply compares it with the current one.
