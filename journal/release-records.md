# What a release reads and writes

**Problem.** A restore across a release guessed from the migration's text whether it numbers rows, gives ids out again or draws random
values. Three rounds of testers each found spellings that the guesses missed: a trigger, a plain self-join, `EXISTS`, an `ON UPDATE` clause.
Each mend also refused something ordinary. A home had the same question about a write that comes before an upgrade which is put off.

**The record** is made at publishing and kept in the plan. For an earlier version it is worked out again when it is needed. Each statement of a plan is compiled on an empty database with its stage's schema (`schema/src/effects`). The authorizer names
the tables and columns, also those of triggers, views and foreign keys. It misses four things, and the compiled program shows three: the rows
that `REPLACE` deletes, a default's `random()`, and a table that is opened in two places. The fourth is the columns of `USING` and `NATURAL`,
so such a statement counts as reading its tables whole. A statement that can't be compiled counts as doing everything.

**Options.**

| Option | Outcome |
| --- | --- |
| Refuse whatever the record doesn't clear | It would refuse every rebuild, and three backfills that work today (`stop_only_deleted_takes_a_backfill_for_a_running_number`). No list of reads tells `WHERE id IN (SELECT id FROM t)` from a running number |
| Log an upgrade's every delete and insert | It does nothing for the upgrades that are logged already, and still doesn't say who chose an id |
| Trace the rowid's register through the program | It can't tell whether a scratch table's id is NULL |
| Let the record pick out the doubtful releases, and rehearse those | Taken |

**Rehearsals.** A release that may relate a table's rows is run on the home's rows from just before it, together with those that were gone by then.
The restore is exact if every living row gets what it got at the home, and every lost one what the restore would write. A release that removes
rows and then inserts is run with temporary triggers, which see a rowid of -1 wherever SQLite is to choose it. A row with such a rowid is a new one.
A left-out release that may set a table's key, or copy its rows, is run on the home's rows from just before it, since the moment's may not meet its
`WHERE`. `--only-deleted` is refused if keys both went and came, or if it may set the key and overwrote any value, as rows can trade keys.

**Writes beneath an upgrade.** The home compiles an older client's statement in the same way, and lets it through only if neither it nor the
upgrade writes what the other uses. New constraints and triggers count as reading their columns.

**Costs.** Such a restore upgrades one more copy of the database for each rehearsal, and `--without-release` of a keyless table one more again.
If the living and the lost rows don't fit the release together, it is refused. While an upgrade is put off, older clients can't insert into or
delete from the tables that it uses, and each of their writes is compiled twice. Publishing 300 tables and 6,000 inserts took 1.1 s, where it had taken 0.4 s
(one run each, on a busy machine). Five kinds of restore across each of 18 ordinary releases gave the same counts and refusals as before.
