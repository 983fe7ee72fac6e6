# A fresh or shared file that parity can't mend

## The problem

Parity covers damage within an eighth of a file. If a fresh file was lost or damaged further, its shard could not be shredded past it, so every app's Iceberg loads and every erasure stopped. If a shared
one was, the shard could not be loaded at the next restart, since that file often has its databases' positions.

## Options

| Option | Verdict |
| --- | --- |
| Set the fresh file aside, as a damaged layer is | The real app's fresh files have too many tables to list. So every table of the shard would be unreadable all the same, and none could ever get a run again |
| Learn the positions again from the edges | An edge's records don't have their database's name, and in a quiet lake every name may be in that one file |
| Put each such file twice | It doubles the puts of files that nearly all live for under a minute |
| **The writer keeps the bytes until it has compacted them** | It needs no request, and saves shredding all its gets. It takes up to a quarter of `cache` |
| **A spare of each shared file that lasts a minute** | Few last so long under load. It has the file's id with the random bits flipped, so no manifest changes |

No answer can be right without the rows, so containing the damage was the wrong aim. The rows must exist twice.

## What is left

[Early spares](early-spares.md) have since closed most of these gaps. At the time, it took two faults to stop anything: the damage, and either a second damaged object or a restart of the writer within about a minute of the write. A node whose quarter of `cache` is full
keeps no more originals. Scrubbing doesn't read spares. A large upgrade's parts have no original.

## Compressing young layers less

A profile of the lake under `tidewater bench --seed 7 --rate 4000 --databases 1500 --rows 200` had 18% of its samples in the search for matches of zstd's level 5, and about 5% in the rest of that compression. Only shared files
use that level, and under load most are written again within a minute. Those whose rows are under two minutes old now get level 1. What that gains has not been measured. The rest of the profile is flat: copying has 7%, LZ4 4%, and nothing else over 2.5%.
