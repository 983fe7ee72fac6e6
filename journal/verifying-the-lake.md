# Comparing a home with the lake, and mending the lake

**Problem.** Ten fixed bugs of earlier versions could leave the lake's live rows different from the home's. Nothing found that, and a recovery would have made the lake's rows the home's.

**Options.**

| Option | Why not |
| --- | --- |
| Reseed the database | It stops the whole group, makes LSNs jump, and marks times as lost. That can't run unasked |
| Read the home's rows by SQL | A client sees neither hidden columns nor rowids, and its request would upgrade the database |
| Fetch the pages as a reseed does, and log the mends only if the LSN is still the same | The lake has a record about a second after the home, so a database that is written each second would never be mended. One of over 4 MiB could not even be read |
| Hold the database's lock throughout | Its writers would wait for as long as a whole database takes to read |

**Choice.** The leader pins a view of the pages at one record, and lends them. A lake node compares them with the lake at that record, with the code that a reseed uses. Meanwhile the leader keeps the changes of that database's
later records. A write gives the lake the whole of each row that it touches, so the leader drops the mends of those rows, and logs the rest as an ordinary write with an empty delta. No stored format changes, every reader of
the lake already understands the record, and a wrong mend could not harm the home. An upgrade, a change of schema, a move, a new leader or 32 MiB of writes ends the comparison, and it begins again.

Rows of dropped tables and values of dropped columns are no difference here, as they are for a reseed: with one history, their ids are never given out again.

The catalog's step to its new format lists the ids so far as one range. The committing lake node works through it, and splits off the databases that fail, to try them again.

**Cost.** Each commit looks at a map that is nearly always empty. A database that is being compared holds its old pages on disk until they have been fetched. Once after the update, each database is read whole at its home
and in the lake, and the catalog takes one write for it. A mend counts as a write for the clock of an upgrade that is still to run.

**Left.** Earlier moments keep their wrong rows, since an answer never changes.
