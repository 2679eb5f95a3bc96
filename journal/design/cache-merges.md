# Merging concurrent jobs, full caches and replaced outputs

The option `merge` was removed before its release. The Git history has its code and documentation.

**Problem.** Eight ccache shards had 20 hits of 160 in their second round, because the last publisher wins. The protocol gives them 160.

| Decision | Alternative | Why |
|---|---|---|
| A log of the inherited names and inodes that calls change | The clone's journal; a comparison of two trees | A checkpoint replaces the journal, and a flattening writes to it. A comparison costs the whole cache |
| A queue in the root leader's memory | Retries of the compare-and-swap; a replicated lock | Retries need N²/2 merges. The lock protects no invariant, so a failover may lose it |
| Each job merges its own changes | The holder merges those of all waiters | It would have to read the clones of other tokens |
| A change of the times alone copies no data | Whole files for every change | ccache touches each file that it hits. Copying those would also bring back what another job has cleaned up |
| Only the merge flattens, past 30 layers | Each job flattens its clone, past 8 | See below |

## Measurements

`bench/jobs.py --jobs merge-wide,merge-deep,merge-concurrent`, with an emulated round trip of 1.5 ms and 8 reserved CPUs of a loaded machine. Each job adds 20 files and touches 20.
The time is from the end of the command to that of `ramvol run`: the median of three runs, and the worst.

| Files | Publication | Merge, 16 files in each directory | Merge, one directory | 63 concurrent merges | Peak memory of these four |
|---|---|---|---|---|---|
| 100 | 0.023 s (0.024) | 0.051 s (0.065) | 0.051 s (0.052) | 2.5 s (2.6) | 21; 21; 21; 37 MiB |
| 1,000,000 | 0.031 s (0.033) | 0.083 s (0.086) | 0.47 s (0.48) | 9.0 s (9.0) | 29; 28; 58; 484 MiB |

We first left the flattening as it was. At a million files, each of the 64 jobs then loaded the whole tree and began its own copy: 500 MiB in each process, and 12 to 21 s for the merges, on shared CPUs.
Now two of the 63 merges flatten, which accounts for most of the 9 s and for the 484 MiB. That cost still follows the size of the cache, once in 31 publications.
To remove it, a merge would have to combine only the small upper layers, and keep the large one. That needs a clone of a version's layer and a replay of the journals above it. We did not build it.

A test with random changes found one error in 149 rounds: a file in a moved directory lost its hard link to a name outside. The plan is now made twice in that case.

## The publisher of a version

An independent, model-run test let a trusted job merge into the key of a pull request. The result had the trusted job's rights, so `deps/*` gave it to `main`. A plain restore and publication did the same.
A version now keeps the narrower rights of the version that it started from, if that one's publisher could write its key. Our first fix covered only the same key, and the test then passed the files on through a fallback.
Doing it for every fallback would hide a pull request's versions from its own prefix, since the publisher of `main` may not write them.

## A full cache

This replaces the deletion of the key in [outputs.md](outputs.md#a-full-cache), which one refused `fallocate` triggered, and which could not help a job that restores a fallback.

| Option | Why not |
|---|---|
| Delete the fallback's key | The job may lack the right, and that key's own jobs may fit |
| Publish an empty version under the first key | A failed job must not publish, and a first key with a commit id never occurs again |
| Skip a version above a threshold | A version of 60% fails a job that adds 60%, and one of 95% suits a tool with its own limit |

So the job marks the version for the jobs like it. The writer knows the size of the refused change, and so whether it would have fit in an empty cache.

## A replaced output

The previous volume gets another name and a ttl, which readers already hold. With a ttl of 1 s, a test lost it under a reader after a restart of all daemons: a volume without a ttl logs no renewal,
and only a daemon's heap remembers such a reader. The leader now waits 10 s after it has learned of the replacement. By the same reasoning, a restart may expose a reader to a very short ttl from `volume update`. We did not test that.

## A zeroed tar header

`tar -c a b` with the header of the empty `b` zeroed is byte for byte `tar -c a`. With any other length of zeros it is that archive with another blocking factor. So no reader can refuse it without refusing valid streams.
An export now states its number of members in a pax comment, which covers our own streams.
