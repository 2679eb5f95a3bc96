# Authentication and encryption

The last paragraph of the options, on token keys, is superseded by [tokens with claims](tokens-with-claims.md). The records after the handshake now have [their own layer](tls-record-layer.md).

## Problem

Jobs run untrusted code on the nodes. They can connect to every socket, and bind the port or the
abstract socket name of a dead node. A restarted daemon must nevertheless authenticate [32 to 64](restart-handshakes.md)
connections within its 50 ms.

## Options

| Option | Verdict |
|---|---|
| Certificates | Needs a certificate authority and one certificate per job. Not built |
| TLS with a pre-shared key everywhere | 0.45 ms per handshake and 3x the CPU per small frame, for traffic that never leaves the host |
| An HMAC challenge everywhere | Exposes data, and an established connection, to the network |
| The HMAC challenge inside TLS | One more round trip, and proves nothing new |
| **An HMAC challenge within a host, TLS with a pre-shared key between hosts** | Chosen |

Both handshakes start from the same 64-byte `Hello`: the claims, the address that was dialled, the kind
of socket and a nonce. In TLS it is the PSK identity. Both take one round trip before the first frame.

The address and the kind of socket stop a relay. A job that holds a dead node's port can only forward a
handshake that names that node, which every live node refuses. A job that holds an unused abstract name
can only forward a handshake that says "Unix socket" and names an address that the node does not
advertise, or forward it over TCP; both are refused.

A token key is `HMAC(secret, mode, volume id)`, so a node checks a token with no state and without the
root group. The price is that a token cannot be revoked.

## Measurements

On a shared 32-core EPYC VM, three runs each. Handshakes ran in memory, and count both sides.

| | HMAC | TLS |
|---|---|---|
| First handshake of a process, with OpenSSL's initialisation | 1.7 / 1.9 / 1.8 ms | 4.8 / 4.4 / 3.7 ms |
| Each later one | 11 / 12 / 11 µs | 524 / 432 / 474 µs |

Extrapolated to 64 connections, with half of each handshake on the restarted daemon, that is 2 ms
without TLS and 19 ms with it. The TLS context is created on first use, so a process that stays on its
host never pays for it.

Frames between two network namespaces, from `tests/transport/transport_probe`:

| | TCP | TLS |
|---|---|---|
| 4 KiB, depth 1: p50, µs | 16 / 17 / 12 | 24 / 18 / 24 |
| 4 KiB, depth 64: CPU per frame, µs | 2.4 / 2.5 / 2.6 | 7.3 / 7.6 / 5.5 |
| 1 MiB, depth 1: p50, µs | 547 / 539 / 584 | 867 / 989 / 1,252 |
| 1 MiB, depth 4: CPU per frame, µs | 928 / 1,245 / 1,038 | 1,568 / 1,117 / 1,538 |

The first version encrypted a whole flush and then sent it, so the receiver was idle meanwhile. Sending
each 128 KiB as it is encrypted cut the p50 of a 1 MiB frame on loopback from 1,475 / 1,005 / 1,342 µs to
604 / 929 / 978 µs. Kernel TLS would save one copy on each side; it was not tried.

## Cost of each transport in version 0.1.0

This precedes the [record layer](tls-record-layer.md) of 0.4.0. One process sends frames and another acknowledges them, without replication. Median of three runs on a
shared 32-core AMD EPYC VM. TCP and TLS cross a veth pair between two network namespaces, with BBR.
CPU time is that of both processes.

| Frames | Unix socket | TCP | TLS |
|---|---|---|---|
| 4 KiB, depth 1: p50 | 11 µs | 16 µs | 24 µs |
| 4 KiB, depth 64: CPU per frame | 1.7 µs | 2.5 µs | 7.3 µs |
| 1 MiB, depth 4: CPU per frame | 365 µs | 1,040 µs | 1,540 µs |

```sh
cmake --build build --target transport_probe
build/tests/transport_probe 127.0.0.1:7400 --secret-file secret --serve &
build/tests/transport_probe 127.0.0.1:7400 --secret-file secret --tls always --depth 64
```
