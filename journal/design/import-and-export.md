# The importer, and tar streams

**Problem.** Copying 1 GB in 50,000 files into a volume through FUSE took 18 s or more, and needed a mount. A private volume has no reader, so it needs neither a journal nor one batch for each call.
[The importer](../../docs/design/staged-directories.md#the-importer) serves [staged directories](staged-directories.md) and [the archive commands](../../docs/archives.md).

| Decision | Alternative | Why |
|---|---|---|
| Write the streams directly, and one checkpoint | The calls of `FileSystem` | Those copy each byte into a cache, and journal each step. The tree is still built by the records that a reader applies, so it is validated the same way |
| A separate program for libarchive | Link it into `ramvol` | Every job would load libarchive with libxml2 and ICU |
| Only uncompressed tar | libarchive's filters and other formats | Less code parses untrusted bytes, and a pipe decompresses in parallel |
| An export checks afterwards that no write has happened | A snapshot | A volume has none. A failed export ends with an invalid header, because GNU tar accepts a stream that ends between members |
| `cache export` reads through a clone | Attach the version | The clone keeps the version while the key moves, and needs only a job's rights |

## Time and memory

`bench/jobs.py --jobs tar-stream`, with files of 200 bytes, an emulated round trip of 1.5 ms and 8 reserved CPUs of a loaded machine. tar works on a tmpfs. These are medians of three runs, and one run for a million.

| Files | `tar -x` | `volume import` | `tar -c` | `volume export` | Peak memory of import; export |
|---|---|---|---|---|---|
| 100 | 0.006 s | 0.050 s | 0.005 s | 0.042 s | 16; 22 MiB |
| 100,000 | 1.83 s | 0.82 s | 1.11 s | 0.85 s | 77; 79 MiB |
| 1,000,000 | 18.2 s | 8.3 s | 10.9 s | 7.0 s | 562; 517 MiB |

Both grow in proportion to the files. tar needs 2.5 MiB at every size.

## What libarchive 3.6 does differently from our first guess

| Behavior | Consequence | Remedy |
|---|---|---|
| It takes the end of the input between members for the end of the stream | A truncated stream would import | The end marker is required |
| It takes a header of zeros for the end. Our first remedy, `read_concatenated_archives`, skipped it instead | A member without data was lost, and the next got its long name | Only zeros may follow the end |
| It escapes the names in `SCHILY.xattr`, and never restores them | `user.a b` became `user.a%20b` | `pax_records.cc` reads and writes these records |
| It reads the time -1.25 as -0.75 | Times before 1970 differed from GNU tar's | The same |
| It normalizes names in a UTF-8 locale, and marks them as binary in the C locale | | The import runs in the C locale. The export [writes its own headers](export-format.md) |

An independent review found the second, third and fourth, which the fuzzer could not: it compares an import with its own export. It did find that the format `{:?}` of fmt 9.1 fails an assertion on a truncated UTF-8 sequence,
if the linker takes spdlog's copy of it. After that fix it ran 228,000 inputs in 20 minutes without a failure, and 41,000 more with `pax_records.cc`. Debian's libarchive is not instrumented, so the fuzzer has no coverage of it.
