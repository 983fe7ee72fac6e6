# Ordinary queries took a lake node past its stated memory

Found by a tester of 0.5.0, a model.

**How it showed.** One query took a node with default settings past 7 GB, where the manual says 5. A spread query did that to every lake node.

**Causes and fixes.** Nothing measured what a query really held. A [guard](../measured-memory.md) now does, and each shape is mended too:

| Shape | Cause | Fix |
| --- | --- | --- |
| `count(DISTINCT text)` by group | Each group began with a table for 512 values, and didn't report it | A set that starts empty (`repeatable/distinct.rs`) |
| `string_agg`, `array_agg` and `percentile_disc` by group | All groups' states were made at once, each with two blocks of 16 KiB | 128 groups at a time, which are then compacted (`repeatable/groups.rs`) |
| Large values | Batches had 8,192 rows of any width | A scan, a join or a function that finds over 32 MiB in one batch's rows starts the query again with fewer (`tables/widths.rs`) |
| A `CUBE` of many columns | Each batch is grouped for every set before memory is reserved | The more sets, the smaller the batches |
| A mixed column as a key or in `max`, or `count(DISTINCT (a, b))`, which got `TOO_LARGE` | DataFusion's accumulators for structs report far more than they hold, even after a spill | The same two accumulators |
| Many queries of a view | Each partition has a thread with SQLite's cache, which nothing counted | They take turns, as joins do |
| Text that is split | An array counted as 0 bytes | Its items count |
| History after many added columns | A batch's updates for all releases were made at once | They are made as they are read |
| Iceberg's loads | Eight whole files were converted in memory, and copied | A row group at a time, and a reader's range converts only its own row groups |
| A bulk load, with no query | The allocator keeps freed memory for a minute | The guard gives it back near the limit |

**Dropped.** New names for the aggregates would have kept nodes of 0.5.0 out of a spread query, so ours keep DataFusion's names and states.
The files' sizes can't give a row's width, since 100 KB of one letter compress to nothing. Appendices aren't kept on the disk:
one row group's is cheap to make again, and the disk's cache takes only 64 MiB at a time.

**Mended since.** A tester of this fix found that a dozen values of 3 MB made a whole join run a row at a time, in 18 s where it took 1.4
(`stop_a_dozen_large_values`). Batches now keep at least 16 rows, and a table that is small in all asks for no smaller ones.

**Cost.** A query has one batch size, so a large table of wide rows also slows the narrow ones that are joined to it. A query that gathers rows of over 4 KiB reads its first 32 MiB twice. An Iceberg reader's scan converts the typed columns again
each time, unless they fit in 64 MiB. A function that makes over 1 GiB for one batch now gets smaller batches, or `TOO_LARGE`.

**Tests.** The cases in `tests/cases/lake` that end in `lake_memory`, and `stop_bulk_load_of_small_rows`, which are all slow cases.
CI has the tests of `runs/guard.rs`, `tables/widths.rs` and `repeatable/groups.rs`, and `tests/sql/memory.rs`.

**A changed test.** `text_that_an_analysts_function_makes_counts_against_the_budget` demanded `TOO_LARGE` for 999 texts of 200 KB under a budget of 64 MiB. Smaller batches now answer that, so the test
demands the answer, and demands the refusal, with its cause, for one value that outgrows the budget.
