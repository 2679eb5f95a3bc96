# Backups store pages, not tar streams

This feature was removed before its release. The Git history has its code and documentation.

**Problem.** A planned power-down lost every volume. The plan was to build `cluster backup` on the tar export and import. A restore must fit where the original did, and bring back every byte.

| Option | Result |
|---|---|
| One tar stream for each volume | It flattens the layers, so 100 keys on one base of 1 GB need 100 GB. A writable import is a layer plus a clone, and reserves both. Sockets and inode numbers are lost, and block volumes need a second format |
| A tar stream of each layer's changes | An append to a large file copies all of it, and deletions need whiteouts |
| The pages of each volume and layer, from the copy pass of `volume salvage` | Chosen. One code path, exact sizes, and no tree in memory. Only ramvol reads it |

The design has the steps. A sealed volume reserves only its pages, but had to be created at its full size first, which a full cluster refuses. So a sealed partial copy may now grow.

Tokens are left out. With the token key in the backup, a token that was revoked after the backup would work again.

## What an independent, model-run test found

- A fleet that was full of caches, restored on one node less, got its sealed volumes first, and so its caches. Its named volumes then did not fit, and no key existed yet to evict. Caches now come last, and are optional.
- One lost cache version failed the backup of all tenants. It is now a warning.

## Measurements

Three nodes on loopback and a directory on tmpfs, with 8 reserved CPUs of a loaded machine; three runs. The backup still copied one volume at a time.

| Contents | Backup | Restore | Peak memory |
|---|---|---|---|
| One block volume of 2 GiB | 1.7 to 2.3 s | 1.6 to 4.0 s | 15; 31 MiB |
| 300 volumes of one page | 0.22 to 0.25 s | 2.9 to 3.7 s | 17; 15 MiB |

A copy has one chunk of 256 KiB in flight, which bounds it to 170 MB/s at a round trip of 1.5 ms (computed). So eight volumes are now copied at once. All data still passes through one machine.
`backup_fuzzer` ran 1,058,000 inputs in 7 minutes with ASan and UBSan, and found nothing.
