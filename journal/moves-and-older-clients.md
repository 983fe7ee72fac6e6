# Data that moves while older clients write

## The problem

After `ADD cents; UPDATE jobs SET cents = price * 100; DROP price`, a client of the earlier version could still set `price`. Its write was
acknowledged, newer clients and analysts went on reading the old `cents`, and the write was dropped with that version. A copied table did the
same, and so did the usual expand and contract, because the contracting release has to drop the triggers. Publishing refused this only if the
copy took the original's name, and found copies by reading the SQL's text. A study of the known losses, by a model, ran all three on 0.4.1.

## The decision

- **A move is found from recorded effects** (`schema/src/departures.rs`). For each column of a live version that is out of use, `Flow` and
  `Lineage` say which columns the later releases filled from it.
- **SQLite says whether writes are passed on** (`lens/strays.rs`). Each kind of write is compiled under the older client's lens, and the
  triggers that it fires must read the original and write each heir.
- **One function serves publishing and serving.** Publishing refuses any stray write that is new. The lens refuses any that is left and not
  abandoned, which covers the releases of 0.4.1 and earlier with no test of who published them. A plan records what it abandons.
- **Triggers outlive the contract** (`lens/former_triggers.rs`). Older clients fire those that read what was dropped, and newer clients
  those that pass writes back.

| Option | Why not |
| --- | --- |
| Derive the triggers from the migration | A statement over all rows doesn't say what one row's write should do, as with `DISTINCT` or a join |
| Only fail the older client's writes | Loses nothing, but turns a release into an outage that nobody was asked about |
| Use `Move::all_between` as restores do | It follows values through columns that stay. After a sound contract, a later `SET tax = cents / 10` would be refused as a move of `price`. It also doubts every column that any trigger names |
| Refuse only if the live version lacks the heir | A merge into a table that both versions know would pass |

## What it costs

The project has 7 histories that Alembic, Django, drizzle-kit and Prisma wrote, with 26 files. All publish with every version live, and
**none needs an option**. Among the tests that were written by hand for other subjects, the restores' kit and about a dozen others publish real
moves, and now abandon writes. Some refusals are cautious. A column counts as moved if a migration only chose rows by it
(`UPDATE jobs SET state = 'void' WHERE legacy`), indexed it in a full-text table, or read it in a copy whose lineage is unknown.

## Wrong guesses

An independent tester, which was a model, found the first six.

- **That passing writes on is enough.** After the contract, older clients read stale rows and saved them over newer writes, or took an id that
  a newer client had used. So newer clients now fire the triggers that pass writes back. An
  [earlier try](bugs/cascade-skips-a-dropped-tables-trigger.md) at giving them a dropped table's triggers had failed. These differ: they write only what was dropped.
- **That a replaced trigger is on the same table.** A team makes its counting trigger again on the copy, and the row was counted twice.
- **That any new trigger on the same column replaces the old.** That refused sound contracts. It now counts only for a running total.
- **That triggers at the time of the drop are enough.** If they came a release after the copy, the writes in between were lost.
- **That `coalesce(a, b)` in a rebuild reads only `a`,** and that only a table can take a table's name or its values. A view and an R*Tree can too.
- **That a contract needs no cluster version.** It stores nothing new, but a node of 0.4.1 doesn't fire its triggers.
- **That the order of former triggers doesn't matter.** SQLite fires the newest first, and a later table's insert trigger copies `new.cents`
  before the former one has filled it. They now come before the newest version's in the schema.
- **That `REPLACE` should keep every hidden column.** It kept a stale `cents`, so `WHEN new.cents IS NULL` never fired. The first cure, never
  keeping a column that triggers set, wiped values that they set only sometimes. It is now kept unless the `REPLACE` changes its inputs, and the
  insert's trigger is sure to fill it again.
- **That passing back concerns only clients.** A later migration fires no dropped trigger, and older clients saved stale rows over its work. It is refused.
- **That every refusal belongs at publishing.** Hardly any trigger passes on a change of primary key, so that write fails instead.
- The seeded generator found that a table which is split and later merged made the splitting trigger look replaced. Its one other failure was its
  own: a splitting trigger deleted from both heirs, and so reached a row that the model counted as abandoned.

## A copy with no triggers

The first design looked only at the versions that stay live, so `--retire-before` hid the writes that had been missed since the copy. It also took
any later statement that read the original for a fresh copy, even `… WHERE cents IS NULL`.

- **Retired versions count.** When a release takes a column out of use, each earlier release that read it is found from its effects. The
  version before that one is then checked as a live one is, for as long as it was live.
- **Each heir has its own date,** so copying half of a split again doesn't clear the other half.
- **A second copy counts only if nothing of the first survives it** (`effects/renewals.rs`). We didn't try to judge filters. `REPLACE` with no
  `WHERE` looks whole, but brings no delete along.

| Option | Why not |
| --- | --- |
| Check at each upgrade that the copy equals the formula | Newer clients rightly write the copy alone |
| Refuse even if the copying release retired all older versions | A history that is published to a new app with `--retire-before` would be refused, though nothing can have been written |
| Ignore a copy whose clients were retired long ago | Their writes are as lost. The price is that dropping a column from which an old backfill computed something needs `--abandon-writes` once |

## One write, one firing

A trigger converts a value by updating its row again, so an audit trigger logged two updates for one, and one for an insert. SQLite does the same under the
expanding version, but a client that has only one of the columns never declared those triggers. Its lens now fires the converting triggers first, lets them fire no
others, and has the others read `NEW.cents` from the table (`lens/conversions.rs`). The test compares each case with a twin that never had the old column.

| Option | Why not |
| --- | --- |
| Just keep the second update from firing triggers | A total of `new.cents - old.cents` then misses every older client's write |
| Give the other triggers a list of the columns that their version has | A save of `title` and `price` together still fires them twice |
| Refuse such releases | A trigger that stamps `updated_at` is ordinary, and takes no harm |

If another trigger sets the converted column too, a lookup would read its change, and a total would count that twice. Such a table keeps SQLite's behaviour.

An independent tester, which was a model, found that we had let a `BEFORE` trigger see both steps while its `AFTER` partner saw one, which spoiled a total that 0.4.1 kept right. A table with
such a trigger now keeps SQLite's behaviour too. It also found that a withdrawal left tidied columns out of its comparison, trusted triggers beside a partial copy, and that checking only the last
version before a copy took a backfill for a repair.

## Three guesses that had to go

Each of these had been mended twice, and a third tester, also a model, broke each again. So we removed them.

**That a later copy makes an earlier one a repair.** `UPDATE jobs SET title = 'free' WHERE price = 0` and then a conversion of `price` has the same effects as a backfill of `cents` and
then an archive of `price`. Excusing the first only if triggers keep the later copy up, or only if that is in the same table, would each leave a narrower hole. Now every copy counts, whatever follows it,
and [what is no copy](#what-is-no-copy) goes by its own statement alone. `--abandon-writes` gives up all of the column's copies, so the refusal now names each one that lacks writes.

**That the row in the table is still `NEW`.** A subquery has no collation, and finds nothing once an earlier trigger's cascade has deleted the row. A search of the triggers' text for what might change the row
could never see a database's own tables. Now SQLite reads the row once, straight after the converting triggers, into a copy of the registers that hold `NEW` (`sqlite/src/converted_rows.rs`). The triggers' text is
left alone, and the search is gone, so a trigger that corrects the converted column no longer costs the table its single firing.

| Option | Why not |
| --- | --- |
| Add `COLLATE` to the subquery | An explicit collation outranks the other operand's, and a column's doesn't |
| Overwrite SQLite's own registers from a function | An `INSERT … SELECT` loads a constant default once, so the next row would be stored with the last one's value |
| Go back to two firings | That was the first bug |

A `BEFORE INSERT` trigger that names the converted column can't be given its value. Its table keeps SQLite's behaviour, so that all of its triggers have one account of the write. So does one
where the converting trigger's own `UPDATE OF` doesn't say which updates convert. We had taken those columns from the names in its body, where a lookup's `techs.name` passed for `jobs.name`.

**That triggers in both directions keep two tables in step.** See [the withdrawal's entry](bugs/withdrawal-gives-children-to-other-rows.md).

## What is no copy

A fourth tester, also a model, tried 36 ordinary histories, and found about ten that 0.4.1 published and we refused. A drop loses its column's values on purpose, so a refusal is only right where a copy
takes the original's place. `effects/consulting.rs` and `App::is_backup` now leave out repairs, summaries and backups, by rules that the manual states. Copying again no longer casts doubt on the clients of the first copy.

These rules draw a line where effects alone draw none. Folding a flag into an older column in one release, and dropping the flag in a later one, looks exactly like a repair, so 0.5.0 published it, and both are [refused again](bugs/publishing-accepts-conversions-that-lose-writes.md). Collapsing a table into its sums is published.
Adding a column, filling it in a later release with no triggers, and then dropping the original is still refused, even if the clients wrote both. Nothing shows that they did.

## What stays open

- What a trigger's `WHEN` or `WHERE` lets through is judged only [on samples](trying-conversions.md). A trigger that uses a view which the older version lacks passes nothing on.

## An upgrade that is put off

`at_stake` listed the changes that hold an older write back, and missed a dropped unique index or `CHECK`, a redefined view or formula, and a
read of `sqlite_sequence`. It now compares the two versions part by part, and any difference holds writes back unless the module lists it as
commuting. The rules are worked out whenever a version is loaded, since earlier plans recorded too few.

## Tests

`versions/moves.rs`, and the case `promise_no_write_is_stranded_by_random_moves`, which catches the planted bugs `let-writes-stray` and
`forget-former-triggers`.
