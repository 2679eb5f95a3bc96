# The switch of a group to feature level 3, and the refusal of old releases

## Problem

At [level 2](feature-level.md) only clients checked the level, since the new entries did not change the old ones. Level 3 changes how a group
treats renewals, readers and copies, so its replicas must change their rules at one index, and need room for more state.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| How a new group gets its level | Its first no-op is the switch, so there is one mechanism and no extra entry | A level in the creation command: a command that is repeated across the finalization would give the members different initial states |
| Where the level is stored | In the upper half of `VolumeState::is_retired`, so copies and digests already carry it | A cell of its own, which a chunk would have to announce |
| New cells in old replicas | A flag in the slot, and one migration at recovery | Treating a bad checksum as "absent", as earlier cells do: that hides corruption, and accepts the cell of a page's previous owner |
| How a client learns it | A byte of the response, except for writes | All responses: a 0.3.0 writer takes any bit of that field for a reader |

Two mistakes. The level was first a part of `ReplicaStatus`, so every new replica sent one more report; that alone failed a scenario with a
saturated root link. And a salvage reads copy chunks, so the `ramvol` of 0.3.0 called a healthy volume lost once its chunks had the new
state. The upgrade test found that, and a salvage now gets the old form.

## Refusing 0.1.0 and 0.2.0

No released program states its version on a connection, so each is recognized by a field that it omits. A token reader of 0.2.0 omits none, and is served.
Old clients print no text from a replica except the holder of a busy volume, so the data plane's refusal is `busy`, with the upgrade step as the holder.

A daemon refuses a segment whose last daemon was older than 0.3.0, so a direct upgrade rolls back at its first node. That check is in `ramvold`
and not in the segment's recovery, because the stored images of those releases must still open.

A rollback to 0.2.0 before the finalization is not prevented. That daemon opens the segment, and the root then refuses it. No mark exists that 0.2.0 refuses and 0.3.0 accepts.
