# Guests for other kernels: the host's files over 9p

**Problem.** The mount depends on details of `fs/fuse` and `mm` that differ between kernels, and the tests ran only on the
developer's. Two faults, a poisoned page and a deadlock in reclaim, must not be injected on a real machine at all.

| Choice | Reason |
|---|---|
| The host's root, read-only over 9p, under a RAM overlay | No image to build or keep current. virtiofs needs a daemon, and is itself FUSE, the code under test. |
| `switch_root`, not `chroot` | A process in a chroot cannot create a user namespace, which the tests of permissions need. |
| KVM only if the CPU has `vmx` or `svm` | `-accel kvm -accel tcg` would be simpler. But with PVM, `/dev/kvm` opens, and a stock kernel printed nothing in 25 s. So the KVM path has not been run. |
| The cgroup version is chosen at boot | The memory controller cannot change its hierarchy while removed cgroups still own pages. |
| No randomized addresses under emulation | A repeated `ramvol --version` took 0.12-0.14 s instead of 0.23-0.28 s, in one comparison on a busy host. |
| pytest without `-v` | A run with it hung for minutes on a test that fails by comparing large buffers, presumably in their diff. |

Under emulation, a write and a rename through the mount take 50 to 60 ms on a busy host. So the stress tests repeat their steps a
tenth as often there, with the same assertions. The history test is limited by time, and runs ten times as long: in 2 s it made under 40 writes.
One test, which kills a daemon every 0.5 s, cannot keep its schedule at that speed and is skipped there.

Another expected `EIO` from a `close` after the leader's death, and got `ESTALE` whenever the last renewal was over 1.5 s old. The test
was wrong: that write is never sent, so the lapse is a true refusal. A write that was sent gives `EIO` in either order, which now has its own test.

## Many guests with one CPU

The first design ran three tests at once in one guest with 4 CPUs for each kernel, and never finished. With 5 CPUs and four tests at
once, 12% of the tests ended in the first 3 minutes. One boot of 6.12 also panicked with `Oops: int3` while the kernel patched its own code,
presumably because another emulated CPU ran an outdated translation. A tracepoint, which the mount enables, patches code too.

| CPUs of the guest | Wall time of a repeated `ramvol --version` | Of a job that creates 100 files |
|---|---|---|
| 4 | 0.44-0.49 s | 6.7-7.3 s |
| 2 | 0.26-0.27 s | 4.8-7.6 s |
| 1 | 0.24-0.25 s | 4.2-4.4 s |

These are two samples each, on a busy host. More CPUs gained nothing, so each emulated guest has one, and the tests are dealt to the guests in
turn. With 20 guests the whole target takes 12 minutes, 7 of them for the 197 tests on 6.1 and 6.12. The cost is that two threads are never inside the old kernels at the same instant.

In the first such run one writer's attachment lapsed with no fault injected. Its client saw no outage, which suggests that it had not run for
7 s. Other tests, whose daemons run at nice -20, shared the host's CPUs, which is a likely cause, but not a proven one. It did not recur in 14 repetitions.

## An expected warning

In the history tests, 6.12 warned in `__folio_mark_dirty` that a page which is not up to date became dirty.
`fuse_send_write_pages` clears that flag when a write fails, even if the page is mapped, and the next store dirties the page. A
mount that has failed must refuse writes, so it cannot avoid this, and the runner accepts that one warning. A host with
`panic_on_warn` would panic.

## Guests on an overloaded host

The first run for 0.4.0 shared 32 CPUs with a load of 80 to 200, and the hypervisor withheld up to 64% of their time. That exposed two faults of the guests themselves.

**A clock that ran 13 times too fast.** One of 27 boots measured a TSC of 196 MHz in place of 2,596, because it was preempted during the calibration, and `tsc=reliable` kept that rate.
The guest now gets the host's rate as `tsc_early_khz`.

**No packet for seconds, on Linux 6.1.** Of the first 100 tests, 13 of 58 failed on 6.1 and none of 42 on 6.12, mostly with lapsed attachments while every daemon ran. The first guess was the mount's `SCHED_IDLE` reply,
but that cannot silence the daemons. A sampler under `SCHED_FIFO` showed `ksoftirqd` runnable, and without any CPU time for 8 s, just after it had been charged 84 ms.
An emulated guest has no steal time, so the host's preemption counts as the run time of its current thread. A thread at nice 0 repays that 87 times to each busy daemon at nice -20.
Linux 6.1 leaves every softirq to a runnable `ksoftirqd`, so loopback packets and timers waited too; one guest logged an RCU stall for that reason. An emulated guest now runs `ksoftirqd` at nice -20.

On hardware the charge is a few milliseconds at most. By the same arithmetic, a daemon that saturates a CPU on 6.1 could delay that CPU's softirqs by some 100 ms. This was not measured.
