# Reading only what was asked for

Four readers did work in proportion to a whole table, or to the number of tables. Each has a case that counts requests or
bytes, and [the figures](figures-before-0.5.0.md#reading-part-of-the-lake) are in the manual.

## Filters

A scan has a *focus*: a set of databases, and a point after which it needs no changes.

| Option | Verdict |
| --- | --- |
| Move the scan's cut back to the upper bound | A bound before the horizon would be refused, though its rows may still be there. The feed's checks also read the app at that cut |
| **Keep the cut, and drop the sources that lie wholly beyond the bound** | Chosen. DataFusion still applies the filter. A late record widens its run's span, so it is never missed |
| A slice for each named database, as there was for up to eight | Each slice opens all of its shard's small files, and each name took a pass over all names |
| **One set of ids, which skips files and row groups** | Chosen. A scan of over eight keeps all its slices, so its joins are planned as before |

Restated rows obey the same focus. That relies on a database's times never falling, as every read at a time does.

Plain files now have statistics for `_db` and for users' columns other than blobs. Outside engines skip row groups by them.
Packed files have them for numbers. Our own scans use them after rows are picked by their keys, so an old image never stands in for
a newer one that the filter drops. The bounds come from the physical filter, where a collation or an affinity is already a function around the column.

## Many tables of one workspace

An export or a diff waited for the store once for each table, and a fork or a restore once for every sixteen. They now plan
all tables first, and fetch the database's row groups into the node's cache side by side. Decoding tables side by side would
have multiplied memory. This has 32 MiB on its way at most, takes a turn for that, and stops at a quarter of the cache.

A fork of over 64 KiB also stored a part for each table, one after another. With only the reads fetched ahead it took 42 s at
S3's delays, and with its parts stored side by side it takes 1.5 s. It still waits for the lake to take in the copy's rows, and
then for two puts in a row.

## Iceberg

A node keeps the bitmaps that it last published, up to 256 MiB for all tables. Files never change, so a database keeps its
bits unless it has ended or has rows in a file that is new. Only those databases' keys are read again. The unit is the
database: one write to a huge workspace reads all of its keys, and a new base reads its shard's.

A data file keeps its URL, so its position deletes are put again only if its bitmap has changed. Folders are swept after an
hour, so every half hour all files are listed anew, from the bitmaps. All of a load's puts go side by side. A node's first
load of a table still picks every row, inside the request, so it won't take under a second at full size.

Manifests have bounds on `_db`. Files are sorted by id and not by name, so bounds skip much only where a file or a row
group has few databases, or names follow the order of creation. Files from 0.3.1 and earlier have none.

## Added defaults

Compaction used to cut a base as soon as a default was missing from any run, for Iceberg's sake. Since files are served
[with an appendix](bugs/iceberg-lacks-columns.md), no reader needs that, and the rule is gone. The price is that a file needs
its appendix until it is next rewritten, and making one reads each row's version.
