# Checkpoints and renewals that block nothing

## Problem

The writer encoded a checkpoint in one step, on the mount's only thread, and every reader then loaded it.
At 300,000 files a call waited 0.5 s on the writer and 0.7 s on a reader. At 2 million it was 5 s and 8 s, and
the same thread sent the renewals. File system format 1 had to stay, in both directions.

## The writer

| Option | Why not |
|---|---|
| Encode a snapshot in a forked process or a thread | `fork` copies the page tables of the whole tree, and neither runs in the simulator |
| Keep the old state of each changed inode until the scan has passed it, and append all changes afterwards | Memory for the old states and for the changes, and a second representation of an inode |
| **Scan the live tree in key order, and repeat the changes that fall behind the cursor** | Chosen. The output is an ordinary journal |

Only the last was built. Any subset of a valid tree's entries is a valid tree with more orphans, so an old
reader accepts every intermediate record. The scan needs ordered tables. B-trees also end the pauses of rehashing,
which were the 30-86 ms below.

`poll()` encodes 64 KiB at a time while less than 256 KiB is unacknowledged, so that no call queues behind much of
it. That alone could starve on a saturated link, or never end in a series of short jobs. So each change also encodes
at least four times its own size. And since both streams grow meanwhile, a change that takes a share of the remaining
space encodes that share of the remaining tree. A single `fallocate` of all free space still waits for the rest.

Once orphans stay until their space is needed, a long-lived volume is always full, and a full volume writes a checkpoint
for every eighth of its size in changes. So the writer also deletes orphans to leave the journal the space of one checkpoint.

## The reader

A reader that is at the end of the old journal could continue at the end of the checkpoint, but beside a busy writer it is
never exactly there. So the switch keeps the end of the old journal, in the space that the next checkpoint does not use yet.

The first design described that part in the superblock's page. A writer of 0.1.0 would leave that description in place
while it wrote its own checkpoint over the stream, and a reader could have taken those frames for the old journal. The
header is therefore at the start of the retired stream, which every writer discards first. Reading it costs a round trip.

The test that counts a reader's bytes found another waste: after a load, the window halved from 1 MiB with each change.

## Results

The longest call, in one run each on a loaded 32-core VM over loopback. One process creates 300,000 files in one
directory of a default mount, and then makes 300,000 one-byte writes, while another calls `stat` on a reader.

| | 0.1.0 | Now |
|---|---|---|
| Creating the files | 86 ms | 16 ms |
| The writes, which cause a checkpoint | 513 ms | 6 ms |
| `stat` on the reader | 742 ms | 13 ms |
| Unlinking all files | | 26 ms |
| `statfs` while 250,000 orphans are deleted | | 12 ms |

A 0.1.0 reader and successor followed the new writer through checkpoints, and the reverse, with 20,000 files.

## Renewals

Slices do not bound every pause of the mount's thread: `umount` evicts each cached inode, and any system call can wait for memory.

| Option | Why not |
|---|---|
| Run the client on its own thread | Two wake-ups more for each write |
| Share the loop under a lock, as the library does | Each blocking call must be found and unlocked, and the file system's callbacks would run on either thread |
| A second thread that always renews | A second connection, handshake and pair of rings for each job |
| **A second thread that renews only when the last success is 3 s old** | Chosen |

The standby wakes once per renewal to compare a time, and connects only when it must act. It takes the route and the estimate
of group time from the last success, because an estimate from the grant would drift over a long job. The cost is that a mount
whose thread hangs for good keeps its attachment until the process is killed.
