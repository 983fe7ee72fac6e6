# Making a migration do what SQLite does

## The problem

Publishing recognised a rebuild and then skipped its copy, or ran it and paired the rows up again by
rowid or key. Both were guesses about what the file meant. A copy with a join emptied a column that
older clients read, the new table's triggers didn't fire, and a file that copied `TEXT` into `INTEGER`
and deleted by `typeof` lost every row. Our own tests saw none of it: their oracle was a model that
knew only the rebuilds that the code knew, and their "plain SQLite" was our patched build.

## Options

| Option | Verdict |
| --- | --- |
| Mend each case in the recogniser | Every clause of `SELECT` is another case |
| Run the whole file, DDL too, on a plain copy of the database, and diff | Right for the newest version, but it copies every table for each release, and a diff can't say which old row a new one came from |
| Keep the old table until the file ends, and merge once | A database's own foreign keys and views would point at the wrong table meanwhile |
| **Run every statement that uses rows as typed, and merge at the drop** | Chosen. DDL still goes by [comparing storages](upgrades.md) |

Two hidden columns, which exist only during the upgrade, make that work.

- **Origin.** The copy also selects the old row's rowid or key. The merge joins on it, so hidden columns
  follow their rows through new keys, `ORDER BY` and `LEFT JOIN`. Nothing is paired by guesswork.
- **As written.** A copy into another type converts values, and the file's later statements must see
  that. P6 wants `'007'` kept. So the merge keeps both, any assignment to the column empties the second,
  and the end of the file puts it back. Rewriting each read instead needs SQLite's name resolution.

Transactions and pragmas are not interpreted. They run on an empty connection, which is asked for its
state before each statement. That gave rules that I would have missed: `foreign_keys` does nothing in a
transaction, and turning `defer_foreign_keys` off forgives what was deferred.

## Copies that leave rows out

All versions share one b-tree, so a row can't go for the newest and stay for the others. Splitting the
table in two would pass both tests, and quietly hide old clients' writes from new ones. Failing the
upgrade where a row would go finds out too late. So publishing refuses, unless it can prove that every
row is copied. That turns away some harmless files, such as an inner join that happens to match every
row, and 0.2.0 accepted them. The way out is one `DELETE`, which says what is meant.

Two copies that compute a column from itself are accepted: Prisma and Django fill NULLs that way, and
Alembic [casts](#casts) a retyped column.

## What it costs

A copy is now skipped only if no later statement uses rows and the table keeps a key that fixes its
order. A table with a `TEXT` primary key is therefore really copied, its rowids close up as in SQLite,
and every row after the first gap goes to history again. A copy that retypes writes the table three
times: the copy, the merge, and dropping the hidden column. Neither was timed on a large database.

## What the seeds found

Each seed writes a schema, rows, a database's own objects and one or two files. It compares the verdict,
rows and rowids with stock SQLite's, checks what version 1 still reads, and replays the log's changes.
About a third of the seeds upgrade, a third do once older versions are retired, and a third fail on both.

- A database's own foreign key followed a table into its backup, so a cascade came from the wrong table.
- A temporary table that was made twice was taken for a backup.
- Text that was copied into `REAL` and back into `TEXT` was restored to a value that compares otherwise.
- SQLite counts deferred violations, and doesn't list them. As our drop takes no parent away, filling a
  parent again can take that count below zero, and hide a real violation in the same transaction. See [Orphans](#orphans).

## Retyped values in later files

At first a later file met retyped values as they were written, and we rewrote only its calls of `typeof`.
Hand-written files found that too little. Of 15 statements that look at such a column, 11 gave other rows than
SQLite, and 8 of those deleted rows that SQLite keeps: by `length`, `LIKE`, `GLOB`, `quote`, a cast or JSON, and by
`typeof` behind a view, a trigger or a temporary table. The same 15 were all right in the file that did the retyping.

Rewriting more calls would never reach `*`, views and triggers, and a switch in SQLite would be new logic in C.
So a later file now works as the first does: values are converted before its statements, with the written
ones in a hidden column, and are put back afterwards. Which columns a statement may read is judged by the names
in it and in the triggers and views, which errs towards too many. The price is that such a file writes the table again.

`ALTER COLUMN` has two oracles that disagree: libSQL converts nothing, and the rebuild that it stands for converts everything.
Converting for every statement broke a test that copies `'007'` into a text column, and rightly, since the zeros were lost.
Converting for none deleted rows by `length`. So a statement that can't tell the two forms apart copies what was written,
and any other sees converted values.

Versions that 0.2.0 published must keep their meaning and wipe nothing. There a statement gets converted values only if it
chooses its rows by a column that a rebuild retyped, in a stage of its own.

A `CHECK` that wanted the converted value used to leave it converted, which older versions saw, and a generated `length(cost)`
was 3 where SQLite has 1. Both now take the column through `nullif`, which converts it.

The same files showed that a copy such as `SELECT id, nullif(a, 'x')` took values from older versions with no
`UPDATE` in sight. It is now refused while they are live. `coalesce` loses nothing.

## Casts

Alembic writes `CAST(cost AS INTEGER)` for every retype. Taken as an update, it turned an older version's `'n/a'` into 0.

| Option | Verdict |
| --- | --- |
| Refuse it | No Alembic user could retype a column while an older version is live |
| Two columns, the old one for older versions | Each version would silently miss the other's writes |
| Two columns that every write keeps in step | Right, but keys, upserts, foreign keys' actions and analysts would all need to know |
| Keep `'n/a'` for everyone | The newest version would not have SQLite's 0, and nothing would say so |
| **A plain retype where the cast does no more than the type, and a failed upgrade elsewhere** | Chosen. A dry run finds the databases, and PostgreSQL fails on the same values |

## A second retype

`'007'` that goes from `TEXT` through `INTEGER` to `TEXT` is `'7'` in SQLite. Storing that takes the zeros from a version that
still reads them, and from a team that retypes the column again precisely to get them back. Failing the upgrade would strand
those same databases. So the written value stays, and the file that retypes works on SQLite's value beside it. A later file can't
tell an old `'007'` from a new one, so it is refused if it reads the column, until `ALTER COLUMN` says to take the values as they
are. Names were too coarse for a refusal, as any trigger that mentions the column would block every statement, so SQLite's
authorizer is asked.

## Orphans

SQLite's `DROP TABLE` deletes the rows first. Ours doesn't, so that a rebuild keeps children, and that had three effects.
Parents deleted from a backup table left orphans. A transaction was tested after its last statement that used rows, so before
a drop that would have taken the broken rows along. And SQLite's count of deferred violations went wrong.

Orphans are now counted: those of a parent before its drop and once it is back, and all of them around a transaction that drops
a table. Older orphans cancel out. Applying `ON DELETE` actions to new orphans was the alternative, but a parent whose key a copy
changed would then cost older versions its children. The price is one more read of each child table, or two.

The seeds had hidden the second effect, because their oracle turned foreign keys off for each drop. It now renames the table away
from its children and really drops it. That showed that SQLite takes a dropped orphan off its count only if the key is deferred
and the count isn't zero.

## Wrong guesses

- I took SQLite's transfer of `INSERT INTO a SELECT * FROM b` for an optimisation alone. It keeps rowids
  if `a` has an index, and a hidden column turns it off. Publishing now reads `EXPLAIN` and spells it out.
- I expected `SQLITE_DEBUG` to trip over the hooks. No assertion fired, nor either sanitizer.
- I expected many defaults to differ between a row that lacks a column and one that is inserted. Of 21
  under four types one did: an integer too large for 64 bits, in a `TEXT` column.

## Publishing many tables

The schema was described again after each statement. A run of `CREATE`s is now described once, and so
is one with seed rows or `DROP … IF EXISTS` in between. In a dev build on a loaded machine, for 100 and
1,000 tables, one run each:

| Each table comes with | Only `CREATE`s in runs | Now |
| --- | --- | --- |
| Nothing | 9 ms, 135 ms | The same code |
| A seed row | 116 ms, 14.9 s | 13 ms, 169 ms |
| `DROP TABLE IF EXISTS` | 54 ms, 5.6 s | 9 ms, 149 ms |
| An index, a view and a trigger | 33 ms, 1.5 s | 27 ms, 1.2 s |

Most of the last row is SQLite, which scans `sqlite_schema` for each `CREATE`. A file that alters or
rebuilds every table still takes the square of their number, as it does in SQLite.

## Values that a statement reads without naming them

Conversion was decided from the words of a statement, its views and the app's triggers. A comparison with Python's `sqlite3` found
three readers that those words don't show, and each deleted a row that SQLite keeps: the expression of a unique index (a `REPLACE`
of 123 took `'007'` along, as both have length 3), a full-text table's content, and a database's own trigger behind a cascade.

The first two are known at publishing. Putting the conversion into the index itself, as for a `CHECK`, was rejected: an upsert's
target and a query would no longer match its expression. Own triggers are known only to the database. Converting every retyped column
whenever one exists would have made `UPDATE jobs SET code = cost` drop zeros in some databases and not in others, so the upgrade adds
only the columns that those triggers name and that the statement doesn't.

A unique key on text that had been a number let a `REPLACE` of `'007'` remove a row that SQLite holds as `'7'`. Nothing can convert
those values, so such a key is refused. Testing the refusal's own advice showed that an `ALTER COLUMN` after a rebuild in the same
file was noted under the replacement's ids, and so did nothing.
