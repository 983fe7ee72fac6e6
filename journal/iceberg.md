# Showing the lake as Iceberg

Outside engines should read the lake's own files: a copy of 80 TB's live rows every few minutes is
not affordable. The lake is no Iceberg table, though. It commits every second, its snapshots pin no
files, and its runs hold every version of a row.

## What is published, and when

| Option | Verdict |
| --- | --- |
| Keep an Iceberg table up to date in the background | Work for every table of every app, read or not |
| Make manifests and deletes on each request, and store nothing | A manifest states each delete file's size. Two nodes, or one node before and after a compaction, would make different files for the same snapshot, and a reader would mix them |
| **On a table's load, write a self-contained snapshot to a new folder** | Costs nothing until someone reads. Any node serves it. Chosen |

The bitmaps that our own scans use to pick live rows are, inverted, the position deletes. Equality
deletes would have been smaller to write, but would move the picking into every reader. Field ids
are the lake's own, so renames need no rewrite. Each snapshot has no parent, so incremental reads and
time travel are not offered there; `history.` and `at` do those.

Bounds on `_db`, and publications that add only what changed, came [later](reading-less.md#iceberg).

## Files without the store's keys

Handing out store credentials would open every app's rows, and presigned URLs can't be put in
manifests that outlive them. So the catalog points the client's S3 library back at the cluster: the
bucket is `iceberg`, which makes a path-style request land on `/iceberg/files/…`, and the S3 session
token is the caller's own token. A data file's name is a number in the publication's index, so no path
that a client can write names a lake file directly. The price is that bytes pass through a lake node.

## Added defaults

Format 2 has no defaults, so a reader would show NULL in old files. The catalog serves the column after the
file's own bytes until its default is written: see [the bug](bugs/iceberg-lacks-columns.md).

At first it showed the whole table under the newest version whose defaults were all written. The fault run found that
wrong. An older version has columns that were dropped since, which newer rows lack, so readers got NULL in a column that
the snapshot didn't have. And compaction writes only the newest version's defaults, so a table at version 12 could fall
back to version 1, and return to 15 a minute later.

## Checked

PyIceberg 0.12.0 and DuckDB 1.5.5 give the same rows as our SQL through updates, deletes, a deleted
database, a key change in a WITHOUT ROWID table, a rename, a retype and an added default. The tests take DuckDB's
extensions from a third party's repackaging on PyPI. We looked for a better source: DuckDB's makers
publish none there, and the conda-forge packages within our reach have `httpfs` but neither `iceberg` nor
`avro`. DuckDB checks its makers' signature on each as it loads it, and the tests leave that check on. Spark
and Trino are untested. `analysts-protocols.md` has the comparison with the specifications.

## Age

Under one client's 60 or so writes a second to 40 databases, with a second table written every few
seconds, the table was loaded every 10 s for 12 minutes. Its snapshot was 67 to 121 s old, against a
limit of 600, and a new app first appeared after 130 s. This was not measured under the benchmark's
traffic.

## Files for Trino, Spark and Polars

Users reported that Trino refuses `LZ4_RAW`, that Spark with Iceberg 1.10 refuses `DELTA_LENGTH_BYTE_ARRAY` and
unsigned columns, and that Polars refuses our delete files. Only the files that Iceberg shows were changed. Fresh and
packed ones keep their encodings.

| Was | Is |
| --- | --- |
| The envelope in `LZ4_RAW` | Snappy, as zstd columns are slow to open. `_db` has a dictionary |
| Text in `DELTA_LENGTH_BYTE_ARRAY` | `PLAIN`, under zstd as before |
| Unsigned ids | The same bits, signed. The reader turns them back, so nothing above it changed |

40,000 rows of jobs with three text columns, in ten databases, took 1,769,163 bytes in 0.2.0 and take 1,833,546 now:
3.6% more. Short titles grew by 7.8% and longer notes by 3.4%, since each length now lies among the letters. The
files numbered eight before and five after, so the footers aren't quite alike. The time to scan was not measured.

Polars had nothing against the delete files themselves. It wants to know that each is for one data file, and
looks at the manifest's bounds on `file_path`, as PyIceberg doesn't hand it `referenced_data_file`. Trino and Spark
were not run: a test reads the files' footers for what they were reported to refuse.

### Checked against the readers' sources

Files for these readers have Snappy or zstd, `DELTA_BINARY_PACKED` integers, and text and reals that are `PLAIN` or in a
[dictionary](join-order.md).

| Reader | Source | Finding |
| --- | --- | --- |
| Trino | `ParquetCompressionUtils`, and `ValueDecoders` of an older release | It refuses `LZ4_RAW` and Brotli, and has a decoder for each of our encodings |
| Iceberg, for Spark | `VectorizedPageIterator`, `MessageTypeToType` | It refuses unsigned 64-bit columns. It has read `DELTA_BINARY_PACKED` since 1.10, so older releases need vectorized reads switched off |

PySpark 4.3.0's own Parquet reader took a file of each of TPC-H's eight tables, and agreed with PyArrow on the rows and
the length of all text. Spark with Iceberg's library, and Trino, were still not run.

A cluster that 0.2.0 had filled was started on the new release and left alone for 25 s. The smallest file that Iceberg
then showed of each of its eight tables had only these encodings.
