# The event loop and its buffers

## Problem

Every write crosses three connections, so the transport's cost per frame is paid six times. A machine
may also run 800 daemons with 64 connections each: a 256 KiB buffer per connection would take 12.5 GiB.

All figures come from `tests/transport/transport_probe`, on a 32-core EPYC VM that other builds shared
(load average 6-21), so runs differ by up to 2x. Variants ran alternately; all three runs are listed.
CPU time is that of both processes.

## Buffers

A loop has one LIFO pool of 3.5 MiB mappings, of which only the written pages are resident. A connection
borrows one for a `recv` and keeps it only while it holds a partial frame, so an idle connection has
none and a busy loop reuses the same cached pages. A `recv` takes up to 256 KiB, or the rest of a large
frame plus 4 KiB. A buffer has room for the largest frame after any offset in that window, so no more
than 4 KiB is ever moved.

Output is a list of iovecs per connection, over one arena for headers and bodies and over the sender's
own payload. Only the bytes that the socket refuses are copied.

Result over a Unix socket: 4 KiB frames at depth 64 cost 1.7 / 1.7 / 1.8 µs of CPU each, at 1.0 million
per second. A server that had carried 1 MiB frames over all three transports had 4.3 MiB of anonymous
memory.

Not built: per-connection ring buffers (memory). io_uring was [built later](../measurements/write-throughput.md), and
gained nothing: under load, system calls are already shared by many frames.

## Polling before sleeping

A 4 KiB round trip took 14 µs with both processes on one core, and 66-95 µs on two. The difference is
two wake-ups of an idle virtual CPU, and they also count as CPU time. So polling for less time than a
wake-up costs should save CPU, not spend it.

| 4 KiB, depth 1, Unix socket | p50, µs | CPU per frame, µs |
|---|---|---|
| Always sleep | 95 / 77 / 66 | 82 / 60 / 58 |
| Poll for up to 50 µs | 10 / 9 / 13 | 21 / 24 / 28 |
| Poll for up to 100 µs | 8 / 13 / 9 | 18 / 27 / 22 |
| One core for both, always sleep (one run) | 14 | 15 |
| One core for both, 50 µs (one run) | 15 | 14 |

The risk is open-loop traffic, where a poll usually finds nothing. So the loop polls only after a short
wait, skips up to 63 waits after polls that failed, and calls `sched_yield` between attempts.

| Poisson arrivals per second | CPU per frame, always sleep | With 50 µs |
|---|---|---|
| 300 | 104 / 170 / 130 | 103 / 129 / 142 |
| 3,000 | 79 / 82 / 78 | 89 / 81 / 106 |
| 10,000 | 49 / 62 / 50 | 60 / 45 / 51 |
| 30,000 | 25 / 27 / 27 | 32 / 28 / 27 |

The medians differ by at most 13%, and open-loop latency does not improve. 50 µs was the default, because
a file system call is a closed loop of depth 1. This policy failed on the real write path, and
[polling.md](polling.md) describes its successor.

## Congestion control within a host

1 MiB frames over loopback TCP took twice the CPU time of a Unix socket. The first guess was the socket
buffer size, but the profile showed softirq and scheduler time and only 11% in copies. This kernel
defaults to BBR, which paces with timers. Connections to the same host now select Reno:

| 1 MiB, loopback | BBR, frames/s | Reno, frames/s | BBR, CPU µs | Reno, CPU µs |
|---|---|---|---|---|
| Depth 1 | 3,934 / 2,387 / 2,870 | 5,538 / 4,284 / 4,924 | 249 / 423 / 552 | 179 / 229 / 371 |
| Depth 4 | 2,361 / 3,126 / 2,941 | 3,896 / 4,919 / 5,794 | 690 / 550 / 609 | 301 / 398 / 339 |

4 KiB frames at depth 1 did not change. Between hosts the operator's algorithm stays. TCP buffer sizes
are left to the kernel: `SO_SNDBUF` turns its tuning off, and is capped at 208 KiB on a default system.
