# Threads in the client library

## Problem

The client core is single-threaded and must renew attachments while the application is idle. The usual
design queues every call for an I/O thread. That adds two cross-core wake-ups to a blocking call, at
about 30 µs each, to a transport round trip of 11 µs (`transport.md`). It was ruled out on those figures
and not built.

## Design

One mutex guards the core. Every submitter sends from its own thread. A blocking caller then runs the
event loop itself, unless another thread already does.

| Question | Options | Choice |
|---|---|---|
| Where does the idle background thread sleep? | In `epoll_wait`, as the leader: the next blocking call must wake it and wait for it to resign. On a timer only: each step of a reconnection waits for a tick | In `ppoll` on the epoll descriptor, without being the leader. It wakes once in vain, and then ignores the loop while callers run it |
| Do callbacks hold the mutex? | If they do, `lock(m); write_async(...)` deadlocks against a callback that takes `m`. Running them after the iteration needs a copy of every read | The leader unlocks around each callback. A submission by another thread in that window looks to the core like one by the callback |
| What if a submitter's poll completes an operation? | Running its callback there breaks "never inside the submitting call" | It is deferred to a leader, in order. Only this rare path copies read data |

Programs with one thread, such as the mount, use `ClientStack` and have no mutex at all.
