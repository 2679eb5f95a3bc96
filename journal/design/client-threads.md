# Threads in the client library

## Problem

The client core is single-threaded and must renew attachments while the application is idle. The usual
design queues every call for an I/O thread. That adds two cross-core wake-ups to a blocking call, at
about 30 µs each, to a transport round trip of 11 µs (`transport.md`). It was ruled out on those figures
and not built.

## Design

One mutex guards the core. A submitter sends from its own thread. A blocking caller then runs the event
loop itself if it is the only one.

| Question | Options | Choice |
|---|---|---|
| Where does the idle background thread sleep? | In `epoll_wait`, as the leader: the next blocking call must wake it and wait for it to resign. On a timer only: each step of a reconnection waits for a tick | In `ppoll` on the epoll descriptor, without being the leader. It wakes once in vain, and then ignores the loop while callers run it |
| Do callbacks hold the mutex? | If they do, `lock(m); write_async(...)` deadlocks against a callback that takes `m`. Running them after the iteration needs a copy of every read | The leader unlocks around each callback. A submission by another thread in that window looks to the core like one by the callback |
| What if a submitter's poll completes an operation? | Running its callback there breaks "never inside the submitting call" | It is deferred to a leader, in order. Only this rare path copies read data |

Programs with one thread, such as the mount, use `ClientStack` and have no mutex at all.

## Many blocking callers

The first version did not scale. Through NBD, 64 threads did no more than 16, and half of the profile
was `futex`. Each call took the mutex to send and again after its condition variable, `sendmsg` and the
wake-ups ran under the mutex, no two requests shared a send, and the loop stood still while the
leadership passed from one caller to the next.

Now the first caller in a queue takes the mutex and submits for the whole queue. The others sleep on
their own semaphore and never take it. With several callers the background thread leads. It wakes one
completed caller, outside the mutex, and each caller wakes two more.

| fio through NBD, 4 KiB | Before, operations/s | After |
|---|---|---|
| Writes, 1 connection at depth 16 | 16,700-20,400 | 29,600-37,500 |
| Writes, 4 connections at depth 32 | 14,700-18,700 | 58,200-96,300 |
| Reads, 4 connections at depth 32 | 14,900-19,600 | 59,000-86,700 |

These are ranges of three alternating 1 s runs, on a 32-core VM that other builds kept at a load of
27-36. The two builds also differ by unrelated commits of half an hour. Depth 1 stayed within the noise.

- The shape of the wake-up tree made no measurable difference. At a load of 60-77, four runs each gave
  52,000-77,000 writes/s for the binary tree, 48,000-73,000 for a fan-out of 4, 50,000-64,000 for 16, and
  31,000-64,000 with the leader waking all. The binary tree stays, because it costs the leader least.
- While operations are pending, the background thread now waits inside the loop, which spins briefly,
  instead of in `ppoll`. By itself this took the p50 of writes chained from callbacks from 46, 50 and
  47 µs to 30, 28 and 56 µs, and did not change NBD.
- A thread that submits one asynchronous write and sleeps until its callback still pays two wake-ups:
  94-177 µs, against 22-25 µs for the blocking call.
