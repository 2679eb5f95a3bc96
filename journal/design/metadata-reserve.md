# A reserve for metadata

## Problem

Data and metadata shared one quota, so a full volume refused even an empty file. ccache treats a failed `write` as a miss, but exits with 1
if it cannot create its temporary file. A full tmpfs fails no compilation, because it counts inodes separately.

## Options

| Option | Why not |
|---|---|
| Do not charge metadata | It is stored in the volume, whose replicas enforce the size |
| A fixed number of inodes, as in ext4 | Too many for a volume of large files, and too few for `node_modules` |
| **Data leaves 1/32 of the volume free, at most 4 MiB** | Chosen. Metadata may use any free space |

Only the last was built. It is one term in the writer's quota check, and changes no format. Failed compilations of distinct sources of 80 KB, with ccache 4.7.5:

| Volume | Compilations | Release 0.1.0 | With the reserve | Free inodes afterwards |
|---|---|---|---|---|
| 2 MiB | 70 | 9 | 0 | 132 |
| 2 MiB | 600 | Not run | 0 | 24 |
| 16 MiB | 600 | Not run | 0 | 1,512 |

ccache keeps 272 directories and a statistics file in most, about 150 KiB of quota. By that estimate the reserve holds all of them from a volume of 5 MiB on.
