# The TLS record layer

Its verdict on I/O threads is superseded by [io-threads.md](io-threads.md).

## Problem

TLS is the default between machines. With it, a write of the mix cost 760 µs of CPU over the client and three replicas, against 348 µs without, and three nodes stored 3,900 writes/s instead of 10,000.
Such a write is encrypted twice and decrypted twice. Each of those hops also copied it five times: into the buffer that gathered its pages, into OpenSSL's record, into the output queue, into OpenSSL's input, and into the frame decoder.

## Options

One core of an EPYC (family 26), in nanoseconds for one record that is in the cache. One run each.

| AES-128-GCM | 100 B | 4,200 B | 16 KiB |
|---|---|---|---|
| OpenSSL 3.0.19, Debian 12's | 209 | 973 | 3,316 |
| libgcrypt 1.10 | 146 | 873 | 2,975 |
| OpenSSL 3.6.5 | 107 | 303 | 817 |
| Intel's multi-buffer library 1.3, Debian 12's | 27 | 200 | 712 |
| The same, from a header and pages | 59 | 254 | 792 |

| Option | Verdict |
|---|---|
| Kernel TLS | The development kernel lacks it, so it could not be measured. It would need a second path for such kernels |
| Ship OpenSSL 3.6 | It would leave the copies, and the distribution's security updates would not reach it |
| I/O threads | They spread the cost, and do not lower it. Not built. They would raise the rate on a CPU without AVX-512 |
| **OpenSSL's handshake, and a record layer of our own on a library's AES-GCM** | Chosen |

The record layer is the part that kernel TLS also takes over: a header, a counter as the nonce, and the key update. It has 200 lines, and no cryptographic primitive. The wire format is unchanged, so 0.3.0 is a peer as before.
Its tests run it against OpenSSL's record layer, with padding and key updates in both directions.

Version 1.3 of Intel's library has vector AES-GCM only with AVX-512. Other CPUs and architectures use OpenSSL's cipher under the same record layer, and gain only the copies.

## Result

`bench/compare.py --rows S10`, on 8 CPUs of a busy VM, two runs each, not alternating:

| | CPU for a write, µs | Writes/s on three nodes |
|---|---|---|
| 0.3.0 with TLS | 755 / 765 | 3,890 / 3,940 |
| This change, with TLS | 356 / 421 | 9,870 / 8,140 |
| This change, without TLS | 295 / 362 | 12,650 / 10,100 |

A quiet VM gave much less. Its CPU was not recorded, but the next one of that pool was of family 25, which lacks AVX-512, so it probably used OpenSSL's cipher.
Three alternating runs, whose plaintext figures show how much the machine varied:

| | CPU for a write, µs | The same without TLS | Ratio | Writes/s | Rebuild, GB/s | Its start, s |
|---|---|---|---|---|---|---|
| 0.3.0 | 684 / 782 / 1,054 | 320 / 349 / 530 | 2.1 / 2.2 / 2.0 | 4,680 / 4,170 / 3,030 | 0.50 / 0.50 / 0.45 | 20.0 / 20.1 / 20.1 |
| `88cab78` | 594 / 946 / 746 | 352 / 454 / 498 | 1.7 / 2.1 / 1.5 | 5,540 / 3,390 / 4,340 | 0.65 / 0.49 / 0.50 | 1.1 / 1.0 / 1.0 |

There the gain lies within the range of 0.3.0, and the targets of 430 µs and 1 GB/s are missed. On family 26, one run of the rebuild gave 1.0 GB/s. The start is the gain of [early copies](early-copy.md).
**A wrong guess:** that the copies were a large part of the cost. It is mostly the cipher. What is left to try is a library with vector AES-GCM for AVX2, which Debian 12 lacks, and I/O threads.

## Without AVX-512

One core of an idle EPYC (family 25), which has vector AES for AVX2. Nanoseconds to encrypt one record that is in the cache, as the best of six runs.

| Cipher | 100 B | 4 KiB | 16 KiB | CPU for a write of the mix, µs; three runs in turn |
|---|---|---|---|---|
| GCM, OpenSSL 3.0 | 302 | 1,229 | 4,096 | 623 / 648 / 651 |
| GCM, OpenSSL 4.0 | 305 | 1,218 | 4,082 | |
| GCM, Intel's library 1.3 | 55 | 987 | 3,924 | 588 / 756 / 626 |
| **GCM, libgcrypt 1.10, Debian 12's** | 168 | 868 | 3,266 | 522 / 615 / 604 |
| The same, after gathering a record's pages | | | | 545 / 611 / 640 |
| GCM, libgcrypt 1.12 | 380 | 752 | 2,346 | |
| OCB, libgcrypt 1.10 | 156 | 352 | 1,176 | 508 / 522 / 549 |
| No TLS | | | | 339 / 389 / 404 |

Debian 12's libgcrypt has vector AES for AVX2, but not yet the vector multiplication for GCM's hash. It is used on such CPUs, except in FIPS mode, where it refuses a caller's nonce. A newer version gains further without a change here.
OCB is nearly three times as fast in the cache, but saved only an eighth of a write, and TLS 1.3 has no cipher suite with it. We did not leave the standard for that, nor write a cipher of our own.

## Review

A model that had not written the layer reviewed it.

| Finding | Fix |
|---|---|
| A KeyUpdate with a value above 1 was accepted | It closes the connection |
| Traffic secrets, and the keys derived from them, stayed in freed memory and on the stack | `net/wiped_value.h` |
| One read of 256 KiB could hold 9,700 key updates, each of which costs three HMACs and a key schedule on the event loop | A peer may update 256 keys early, and otherwise one in 1,024 records |

A KeyUpdate that is split over records is refused, although the standard allows it. No release sends one.
