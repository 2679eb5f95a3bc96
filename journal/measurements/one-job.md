# Where one job's time goes

The figures are from `bench/jobs.py` at an emulated 1.5 ms with TLS, at `7d76cff1`, on an otherwise idle VM with 32 EPYC CPUs of family 25 and Linux 6.18. Four benchmarks ran at a time, each on eight CPUs of its own, of which the job had four.
Equal runs differ by up to a fifth there, so compare only figures of one series. [The main job](main-job.md) has the table of a fleet.

## The profile

One run of each job was sampled with `perf record -g -F 1000` on the job's CPUs, and another traced for its requests. `unpack` is **scaled down** to 20,000 files, or 400 MB. Both jobs leave their trees, so these figures have no clean-up.
A sample counts as a wake-up if its stack has `schedule` or a wake-up function. The callers' rows are the excess over the same job on tmpfs.

| | `unpack`, cache | `unpack`, `--async` | `node`, cache | `node`, `--async` |
|---|---|---|---|---|
| Seconds; on tmpfs | 8.59; 0.66 | 13.0; 0.66 | 6.43; 4.39 | 11.3; 4.39 |
| Requests | 280,000 | 444,000 | 66,000 | 263,000 |
| Share of the time with a request pending | 50% | 54% | 25% | 40% |
| Microseconds from a request to its reply: p50; p99 | 15; 63 | 13; 77 | 20; 123 | 12; 105 |
| CPU seconds: the callers, with the kernel's FUSE client | 0.99 | 1.79, by subtraction | 0.90 | 2.31 |
| Wake-ups and context switches, on both sides | 2.23 | 3.30 | 0.65 | 3.07 |
| The mount's system calls, with the kernel's copies | 2.31 | 3.68 | 0.65 | 2.07 |
| The mount's yields while it polls | 0 | 0 | 0.04 | 0.53 |
| The mount's user space | 2.12 | 3.36 | 0.72 | 2.18 |
| Its copies and checksums | 0.22 | 0.24 | 0.03 | 0.03 |
| The local node, on another CPU | 1.93 | 2.55 | 0.26 | 0.49 |
| **Microseconds over tmpfs, for each request** | **28** | **28** | **31** | **26** |

`tar` and the mount take turns on one CPU, so their rows add up to the job's time, and neither waits for the network. A request costs 4 µs in its caller, 8 in wake-ups, 8 in the mount's system calls and 8 in its user space.
Node's threads overlap some of that work. Their requests can queue and need [wake-ups across CPUs](request-cost.md), which is the likely cause of their longer tail. In other runs, mounting and the last acknowledgement took 0.1 to 0.3 s.
In the second column, the samples of other kernel work were counted for `tar`, so its callers' row is what the other rows leave of the job's time.

| Thousands of requests, and their p50 in µs | `unpack`, cache | `unpack`, `--async` | `node`, cache | `node`, `--async` |
|---|---|---|---|---|
| `GETATTR` | 20, 14 | 184, 11 | 15, 18 | 211, 12 |
| `WRITE` | 89, 20 | 58, 22 | 5, 29 | 5, 26 |
| `GETXATTR`, before each write | 58, 13 | 58, 30 | 5, 20 | 5, 23 |
| Retrievals, during those | 0 | 30, 11 | Under 1 | Under 1 |
| `LOOKUP` | 31, 12 | 31, 11 | 11, 21 | 11, 12 |
| `CREATE` and `OPEN` | 20, 21 | 20, 21 | 10, 18 to 33 | 10, 13 to 25 |
| `FLUSH` and `RELEASE` | 40, 12 | 40, 12 | 14, 14 to 19 | 14, 12 |
| `SETATTR` | 20, 18 | 20, 17 | Under 1 | Under 1 |

Linux 6.18 sent a cache one `GETATTR` for each creation, and Linux 7.3 none. In the source of 6.12 a creation invalidates the mode of its directory, and in that of 7.3 it does not.

A written byte is copied into the kernel's page, the request's buffer, the batch and the ring to the node. A batch's buffer that grows moves it again. The copies in user space take 3% of the time.

## The roofline

The hardware's limit is the time on tmpfs, because plain TCP sends the 400 MB in 0.37 s, beside it. A FUSE directory has a second limit, in its requests. Multiples of the tmpfs time:

| | `unpack`, cache | `unpack`, `--async` | `node`, cache | `node`, `--async` |
|---|---|---|---|---|
| Under the profiler | 13 | 20 | 1.46 | 2.6 |
| Computed: if the mount's user space took no time | 9.5 | 14 | 1.29 | 2.1 |
| Computed: with the 7 µs of [an empty server on a faster CPU](request-cost.md#the-roofline), and no cost for data | 4.0 | 5.7 | 1.11 | 1.4 |
| Target | 3 | 8 | 1.1 | 1.6 |
| Microseconds that the target leaves for a request | 4.7 | 10 | 6.6 | 10 |

So on this machine **no work on the mount's own code can meet a target**: it is a quarter to a third of the excess, and its largest function, `memmove`, has 3% of the time. Only fewer requests, or cheaper ones in the kernel, can.

## The store before an append

`tar` writes blocks of 10 KiB, so half of its writes begin inside a page, and the kernel splits those. A private mount [had stopped storing that page](../bugs/private-mount-lost-direct-reads.md#the-cost), because the store came with a retrieval.
Commit `ab702dff` stores it without one, if the serving thread can do so itself and has the bytes. That removes 31,000 of the 89,000 `WRITE` requests, or 11% of all. Seconds in a cache, of alternating runs:

| Work | Without | With |
|---|---|---|
| `unpack`, 20,000 files | 7.60, 7.77, 6.91, 6.89, 7.12, 6.41, 6.37, 6.53, 7.13 | 6.71, 6.89, 6.14, 6.28, 7.07, 6.34, 6.27, 6.83, 6.75 |
| 50,000 files | 19.2, 21.0, 16.6 | 18.4, 19.2, 16.1 |
| `unpack-parallel`, 20,000 files | 5.89, 4.84, 5.16 | 4.59, 5.36, 4.78 |
| `cxx` | 5.51, 5.16, 5.23, 5.00, 4.57 | 5.35, 5.89, 4.86, 5.14, 4.78 |
| `cargo` | 3.32, 3.48, 3.29 | 3.58, 3.35, 3.41 |
| `go` | 6.90, 7.23, 7.82 | 7.00, 7.28, 7.30 |
| `pnpm` | 9.29, 9.79, 9.34 | 9.71, 8.79, 9.13 |

The guess was 8%. `unpack` gains 3 to 4% in its medians, which is within its range, and no whole job gains. The store raises the p50 of a `GETXATTR` from 13 to 17 µs.
It passed the tests of the private mount, but it would leave the bytes of a killed append in a current page more often. **`0ebcf331` reverts it**, since such a gain does not pay for a new way to change the kernel's pages.

## The cost of avoiding `SCHED_IDLE`

On overloaded machines, mounts that [replied with `SCHED_IDLE`](request-cost.md#each-changes-gain) starved until their attachments lapsed. Since `c5fb7099` a mount avoids that policy while the machine has more runnable threads than the mount has CPUs.
Here a job has four CPUs, and four benchmarks run, so that is nearly always true. A job that may use all CPUs of a machine with idle ones keeps the policy. Seconds of `0ebcf331` with and without that change, in alternating runs that leave their trees:

| | `cxx` | `node` | `python` | `unpack`, 20,000 files |
|---|---|---|---|---|
| tmpfs | 3.40, 3.52, 3.34, 3.26 | 3.56, 3.80, 3.98, 3.95 | 5.01, 4.60, 5.18, 5.37 | 0.69, 0.57, 0.69, 0.60 |
| Cache, without | 4.38, 4.82, 4.56, 4.50 | 5.43, 5.29, 5.15, 5.42 | 6.68, 6.00, 6.13, 6.52 | 6.45, 6.83, 6.87, 6.45 |
| With | 4.51, 4.83, 4.77, 4.79 | 5.26, 5.27, 5.46, 5.53 | 6.04, 6.09, 6.61, 6.10 | 7.09, 7.25, 6.82, 6.16 |
| `--async`, without | 6.82, 7.02, 6.79, 6.91 | 8.88, 9.22, 8.88, 9.32 | 10.6, 10.5, 11.3, 9.98 | 10.1, 10.1, 9.98, 8.99 |
| With | 6.66, 7.38, 7.43, 7.65 | 10.1, 9.78, 8.88, 9.37 | 11.2, 11.1, 12.0, 10.7 | 11.6, 11.2, 11.0, 9.07 |

It costs `--async` 6 to 8% of a whole job and 11% of `unpack`, and a cache no more than the noise. That is the price of keeping the attachments. All other figures of this entry, and those [beside the peers](peers-0.4.md), are from before it.

## What stands in the way

| Requests | Why they stay |
|---|---|
| `GETATTR` on a shared volume | [A cached attribute can outlive the attachment](../bugs/delayed-reply-was-cached.md). Caching only those of directories would answer `stat`, `access` and `chdir` of a directory without a request |
| `GETXATTR` | With `FUSE_HANDLE_KILLPRIV_V2`, the kernel sets `S_NOSEC` after each query, whatever its answer, and only a reply with attributes clears it. The switch covers the connection, and a mapped file [needs every query](../bugs/private-mount-lost-direct-reads.md#what-could-not-be-kept) |
| `FLUSH` | It repairs a killed write before `wait` returns. `FOPEN_NOFLUSH` is fixed at the `open` |
| `OPEN` and `RELEASE` | [They show writers and mappings](warm-cache-limit.md#tried-or-not-built) |
| `LOOKUP` before `CREATE`; `IOCTL` for `isatty`, which is 9% of `python` in a cache | The kernel has no switch for either |
| All of them, in an empty cache | A tmpfs would [break what `--cache` does today](../design/staged-directories.md#which-directory-serves-which-case) |

These were read from a profile with call graphs and not built, since each is below the noise of a run: the two system calls of the file clock (4% of `unpack`), `malloc` (3 to 4%), the growth of a batch's buffers (up to 3%), and the samples of the caller's CPU (2%).
`probe:async` is no limit for `unpack`: it took 34 to 39 s for 50,000 files, where a cache took 17 to 21 s. The reason was not looked for.

The second read of a leased reader has the same limit. It sends 34,400 requests for 2,500 files, of which 20,700 are `GETATTR`, and 0.92 s are 27 µs for each.
