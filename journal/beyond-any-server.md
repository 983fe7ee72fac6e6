# Which bugs are beyond any server

An independent reader, which was a model, tried to refute each claim that no server can fix a bug. Such a claim needs two runs that
need different outcomes, and whose recorded requests are the same. "Refuted" means that the argument fails. No fix was built into the
server: those that were tried were played by a proxy, once or twice each.

| Bug | Verdict | Basis | To try |
| --- | --- | --- | --- |
| A phone renames a table | Refuted, at a price | Ran | A trigger in the copy makes the rename fail |
| A phone makes a trigger or a view | Stands, if no write follows | Ran | The next write notes the schema |
| `user_version` | Stands, if no write follows | Ran | Nothing that is safe in both clients |
| `CREATE TABLE AS` | Stands | Ran | Nothing |
| An upsert of one column | Refuted | Ran | Note the columns that are set |
| A temporary table | Stands for own tables, refuted for an app's | Ran | Refuse a pushed `CREATE TABLE` of an app's table |
| A restored file pulls first | Refuted for the loss, at a price | Ran | Serve a lower cursor |
| KB9, a group is put back | Stands, for a region that is cut off | Read | Earlier marks, and clients as witnesses |
| KB12, half a block | Stands | Ran | Notice a statement that is described and never run |
| KB14, `executescript` | Stands for the connection's method only | Ran | Document `cursor().executescript` |
| KB16, a broken `BEGIN` | Refuted | Ran | Roll back at the driver's lone `get_autocommit` |
| KB26, order across databases | Refuted: it is a trade-off | Read | An optional wait, or a carried time |
| KB31, a feed by pages | Stands, with a better pair | Ran the case, read the pair | A warning |
| KB34, `cost = 7` in an export | Refuted for comparisons, at a price | Ran | An optional view |
| KB36, damage in 0.2.0 | Stands for the past. Live rows already mend | Ran | Split the test |
| KB37, stale rows in the past | Unproven | Ran the JSON case only | Warn before a mend's moment |
| KB38, two histories of 0.3.1 | Unproven for noticing. Stands for choosing | Read | Compare contents once |

## Sync

`@tursodatabase/sync` 0.7.2 and `pyturso` 0.8.4 ran through a recording proxy, at cluster version 3, on `t(id TEXT PRIMARY KEY, a, b)`
with the row `('k', 1, 2)`. Each run had its own database and file. The pushes' methods, paths, headers and bodies were compared byte for byte,
apart from `Host`, the database's name and the client's id. Both clients gave these results, for own tables and for an app's. The last pair has own
tables only, and only its bodies were compared.

| One run | The other | Pushes |
| --- | --- | --- |
| `ALTER TABLE t RENAME TO u` | Nothing | Same, also if both then write to another table |
| That, and an insert into `u` | An insert into `t` | Differ. The first fails with "no such table: u" |
| `CREATE TRIGGER`, or `PRAGMA user_version = 7` | Nothing | Same, also if both then write |
| `CREATE VIEW` and a write | The write | Same |
| `CREATE TABLE c AS SELECT * FROM t` | `CREATE TABLE c (id TEXT, a, b)` | Same, also if both then write |
| An upsert that sets `a = 5` | One that sets `a = 5, b = 2` | Same |
| That upsert | An insert of a new key | Differ: only the upsert has a note of a clash |
| That upsert | `INSERT OR REPLACE` of `('k', 5, 2)` | Differ: the second has a delete too |
| A temporary `t`, and an insert into it | That insert into the real `t` | Differ: the first has `CREATE TABLE IF NOT EXISTS t` |
| A temporary `z` beside the home's, and an insert | A real `z` that the home has also made since the pull, and that insert | Same |

**Equal requests prove less than they seem to.** The server writes the file that the client runs on. So a pair holds only for the
triggers that today's copy has. For the trials below, the proxy changed the pages that it passed on.

### A table's rename

Turso checks every trigger's tables before a rename. The copy got an unused table, with a trigger that names the missing table
`rename_tables_at_the_server`. Both clients then refused the rename with that name in the error, and kept the table. Inserts, a push,
`CREATE TABLE`, `ADD COLUMN`, `CREATE INDEX` and `DROP TABLE` still worked. Later pulls were not tried.

It also stops `RENAME COLUMN` and `DROP COLUMN`, which the manual allows on a phone. So it is a fix only where those would be refused anyway, as in a locked app (P7).

### Triggers, views and `user_version`

If no write follows, no trigger runs and nothing is pushed. Otherwise:

- A trigger can read `sqlite_schema`. In both clients, the next insert pushed a note with the new view's and trigger's names. So the gateway
  could apply or report them. A refusal would strand the file's other writes. The cost for each write was not measured.
- A trigger that read `pragma_user_version` pushed 0 and then 7 from Python. **Don't put it in a copy for JavaScript.** There the push
  succeeded, but neither the notes nor the rows that fired the trigger reached the home. The cause was not found.

### `CREATE TABLE AS`

The pair holds. No trigger can be put on a table whose name is not yet known, and no other way was found.

### An upsert of one column

[The entry](bugs/sync-client-never-sends-it.md) admits that this is no proof, and its idea works. With an `AFTER UPDATE OF` trigger for each column, both clients
noted `a` for one upsert, and `b` and `a` for the other. JavaScript lost a note until the triggers left the usual gap in `turso_cdc`. A pull's replay was not tried.

A cheaper narrowing, not tried, is to put the old values in the note of the clash and set only the columns that differ. That loses a write of an
unchanged value, so only the triggers for each column keep Y1 whole.

### A temporary table

The entry gives no pair. For own tables, the last row above is one. For an app's table the push gives itself away, since it creates a table that the
file already had. A phone's ordinary `CREATE TABLE IF NOT EXISTS t` pushed no such statement. Today the temporary row overwrites the home's.

Refuse a push that creates a table of the version in its URL, without having dropped it. First check a file that made the table itself, before
its first download or under an older version. A temporary table that outlives a pull was not tried.

### A restored file that pulls first

The sound file's pull and its backup's were the same bytes, and the backup's new row was lost with no error. But the two don't need different replies to keep
their writes. [The entry](bugs/pull-says-nothing-of-unpushed-changes.md) rules out a lower cursor, since the sound file would push everything again. The gateway
[now recognises such a replay](bugs/push-is-applied-twice.md).

The sound file pushed `b`, and the home deleted it. The backup wrote `c`. The proxy gave both the cursor 0 in their generation. In both clients:

| Who pushes first | Its push | The other's push |
| --- | --- | --- |
| The sound file | Is skipped, and `b` stays deleted | Gets `CONFLICT` |
| The backup | Applies `c` | Gets `CONFLICT` |

So nothing was lost in silence or applied twice. **The price** is that the sound file showed `b` again until its next push and pull, which breaks Y2. A trigger that passes over
replayed changes which the home has applied might close that, and is unproven. The cursor was lowered for one pull only, and a rule for when to lower it is still needed.

- A backup from an earlier generation than the home's cursor already fails aloud, with `remote_pull_gen > local_pull_gen`, and keeps its row.
- A failed attempt: under `apply_mode = ReplaceBase`, the client's source replays from its own record of what it pushed. Both clients refuse that mode in the protocol of pages.

The other rows of the first entry, and a file's first push to another database, were not checked.

## Other clients

These are Python's `libsql` 0.1.11 and `@tursodatabase/serverless` 1.4.1.

### KB12

The failed block and a sound transaction reached the server as the same six requests, apart from their batons. So the claim stands.

The client describes each statement and then runs it. If the 502 meets the second request, the server sees two describes in a row, which the sound runs never sent. It could
then treat the transaction as lost. That narrows the bug, but must not reach clients that prepare statements ahead, as users of the Rust crate may. It was not tried.

### KB14

`Connection.executescript` discards its result in the source, so no error in a reply can raise. But **`connection.cursor().executescript(…)` raises** "no such table: missing",
also for a script's second statement. The manual should give that way round, in place of "check what the script did".

### KB16

The requests are not the same:

| Run | Requests |
| --- | --- |
| `run("BEGIN")` succeeds | `BEGIN`, the insert |
| Its reply breaks off after the first line, or near its end | `BEGIN`, **a pipeline with only `get_autocommit`**, the insert |

The driver's `trackAutocommit` asks that when it did not finish reading a cursor. No sound `BEGIN` sent it, through `run`, `get`, `all`, `iterate`, `exec`, `batch`, `prepare` or `transaction`.

**The fix.** If this driver's cursor has just opened a transaction, and its next request is that lone question, roll back and answer true. With a proxy that did so, the
insert committed alone and `inTransaction` was false, which is what the marked test wants. Keep it to a cursor that opened the transaction, as the source asks the same after a statement's error.
If the question is lost too, today's server already refuses the insert.

### KB75

The failure was reproduced. The spellings in [the entry](bugs/python-cannot-read-infinity.md) were only read. It stands, though not by a pair: no reply that the client
accepts means infinity. The error is loud, and any value in its place would break T5.

## The cluster and the lake

### KB9

[The pair](bugs/put-back-catalog-unnoticed.md) holds for a region that is cut off, since a witness for each write would break P9. But the marked test only kills the lake nodes, and
cuts no link, so it is not that pair. Two narrowings hold up no write:

- Send a mark outside the group straight after a write, at a limited rate, without waiting for the lake to be late. Seconds would shrink towards one trip.
- The client is a witness. `@tidewater/fetch` could send back its last `Tidewater-Position`, and a home that is behind it could refuse that request. Only a signed position should stop a group.

### KB26

No server can measure a clock's error within the round trip. But it needn't: date each commit at its interval's late end, and hold the reply until that has passed, as is done
under 2 ms. [The design](cluster-time.md) passed over that for its 60 to 200 ms a write. That is a cost, and goes against the intent of CT2, so it could only be a setting.
[The bug's entry](bugs/read-at-a-time-reorders-writes-under-skew.md) still says that no node knows how far other clocks are.

A narrowing: a gateway, or `@tidewater/fetch`, passes on the last commit time that it saw, and the next home waits until its own time is later. Only a write that would have been
misordered waits. It doesn't help unmodified clients that use two gateways, as the case does.

### KB31

[The entry's pair](bugs/feed-with-no-plain-bound.md) has different earlier requests, which a server could remember for each token. A sound pair is this. Two clients each read page 1 before the release
and page 2 after it. One adds page 2 to its copy, and must be refused. The other only shows it, and must be answered (H5).

Such a reply could carry a warning that names the release, as `stale_regions` does for lag. That changes no answer.

### KB34

"Stock SQLite can't both keep a value and compare it as another type" holds for a table, but not for a view:

```sql
CREATE TABLE raw(id INTEGER PRIMARY KEY, cost);  -- (1, '007'), (2, 7), (3, 8)
CREATE TABLE e(i INTEGER);                       -- stays empty
CREATE VIEW jobs AS SELECT id, (SELECT raw.cost UNION ALL SELECT i FROM e) cost FROM raw;
SELECT * FROM jobs WHERE cost = 7;               -- (1, '007'), (2, 7)
```

Those are the very rows that the home gives in the case. SQLite 3.40.1, libSQL's 3.45.1 and a home's 3.55.0 agreed, and `integrity_check` passed in the first two, where it was run.
But `DISTINCT` and `ORDER BY` still go by the values as written. And `jobs` is no longer a table, which matters to writes, indexes, imports and perhaps C3. So offer it as an option, or as a view beside the table.

### KB36

The pair stands for past moments, and for values that have since been overwritten. But [the entry](bugs/damage-before-checksums.md) is out of date where it says that comparing with the home is not built.
The case was run with a longer wait. [Verifying](verifying-the-lake.md) mended the row unasked after about 21 s, and the query then gave 2.5. The case waits 15 s, and also judges the first answer.

Split it into a test that the live row is mended, and an open one for the past. `status` could say that databases are still to be verified, and which ones differed. After the mend it said "All is well."

### KB37

"A past answer may not change" is P5, and no pair. It conflicts here with H1 and C1, and P5 already has an exception for the update from 0.3.1.
[The JSON entry](bugs/stored-json-is-computed-again.md) shows that two rows are the same, but not two histories: the lake also has the later release that rebuilt the table. A proof must
show that nothing stored says which version of Tidewater ran that upgrade. No pair is given for the ten other bugs in [the entry on verifying](verifying-the-lake.md), and they were not examined.

In the case, `db verify --mend` found the row. Later moments were right, and an earlier one stayed wrong. So the server can know which live rows were wrong. It could keep that, and warn
on a read, fork or restore of a moment between the row's last write and its mend. That changes no answer.

### KB38

This argument was missing: [the entry](incarnations.md) only states the limit.

**Choosing can't be done.** Under 0.3.1, start a group twice from one image, with the lake away and no reseed. One history takes the write x, and the other y, at the same term and index.
In one run x came first and was given up, and in the other y was. Clocks may be wrong, so let the times agree too. Now update, with members from both. All disks and messages are
the same in the two runs, yet one must keep x and the other y.

**Noticing probably can.** Stopping for an operator is right in both runs. To rule that out, a sound group would have to look the same, and it doesn't, as its members have the same contents at the same
index. `History::judge` goes by logs' ids alone. Members of incarnation 0 could once compare digests of the entries that they share, and of each database's rows at one applied index, and dispute if those differ.
That must come before any log is cut back or replaced by a copy. It misses a member so far behind that nothing can be compared. It was not tried, and the bug has no test and no line in the known issues.

## What came of it

The [upsert](bugs/upsert-resets-other-columns.md), the [temporary table](bugs/push-does-not-say-what-file-it-is-from.md) and the [broken `BEGIN`](bugs/calls-join-a-begin-that-threw.md)
were then mended. Two refuted claims were weighed and nothing was built:

- **Order across databases.** The wait would add 60 to 200 ms to each write, against CT2, and a setting is no fix. A carried time needs a new field in the commit's path, and misses the case, which uses two gateways.
- **`cost = 7` in an export.** The view would take the table's place, so an export could no longer be written to or imported. Beside the table, it would not change what the user's query gives.

## A second reading

An independent reader, which was a model, later tried to refute nine more arguments. It ran two of them once each, through a proxy, and only read the others.
No fix below was tried unless its row says so.

| Argument | Verdict | Basis | Left to try |
| --- | --- | --- | --- |
| [KB28](bugs/iceberg-join-at-two-snapshots.md), for readers other than DuckDB | It **stands**, if both programs read the files of `a` before they load `b`. The pair has not been recorded. | Read | No whole fix was found. |
| [A temporary table after a pull](bugs/sync-client-never-sends-it.md#more-pairs) | It is **unproven**. The pair holds only for today's triggers, and the entry passes over a note of every write for its cost. | Read | Nothing. [The note was measured](bugs/sync-client-never-sends-it.md#two-attempts): a push grew by 59%, and writes took about twice as long. It was not kept, as sound writes can lack a note too. |
| [A keyless row of a file of 0.4.0](bugs/sync-client-never-sends-it.md#more-pairs) | It is **unproven** for the marked case, which is not the pair. There the office inserts after finalizing, so a file with a revision of 0.4.0 can't have that row. | Read | Record each keyless table's last rowid at finalizing, which is a new stored fact. [Refusing the pull alone](bugs/sync-client-never-sends-it.md#two-attempts) is no fix: in a run, pushing first deleted the same row. |
| [A moved column in such a file](bugs/sync-client-never-sends-it.md#more-pairs) | It is **refuted** for the marked case. Version 2 is published after finalizing, so no file of 0.4.0 has it. The pair stands where both versions are older than the update. | Read | Nothing. [It was built](bugs/first-pull-since-0-4-0-moves-an-edit.md): `refuse_shifts` gets each table whose columns have moved since every version that 0.4.0 could have served, and that case holds. The pair has a marked case of its own. |
| [A history that serves](bugs/serving-history-wins-without-the-lakes-word.md) | It **stands** that one log can't hold both histories. Setting one aside is a trade-off with no pair, and a change that was undone passed the test. | Read | Offer the databases in `parted/` as forks, so that their rows can be compared and copied back. |
| [A write-off before finalizing](bugs/write-off-uses-lsns-again-before-finalizing.md) | It is **refuted** as a proof. The entry names fixes that have a price, and its pair assumes bare ids, which the server chooses. | Ran | Nothing. Ids with a leading zero were tried through a proxy. They stopped the lost cursor, but also every listener that resumes by an LSN, for good. |
| [An undo after a store's reseed](bugs/leads-on-reseeds-and-erasures.md) | It is **unproven**. The pair needs the lost records to be gone from every member's log, which is not shown. Refusing every undo is also not the only fix. | Read | Leaving and listing the rows that the release deleted was tried, and thrown away: it left them all after any lost write. They now go back with a note. Left to try are an option by which the operator asks for them, and reading the lost records from a member's log. |
| [Text that isn't UTF-8](bugs/text-that-is-not-utf8-reads-alike.md), for JavaScript | It is **refuted**, since one reply can serve both programs. With `\udcfe` and `\udcff` in place of U+FFFD, `@libsql/client` 0.18.0 read two different strings over HTTP. | Ran | Nothing. Lone surrogates were tried through a proxy with each client. libSQL's native clients and replicas couldn't parse the reply, and JavaScript couldn't bind the string again. |
| [SQLAlchemy's refused `COMMIT`](bugs/sqlalchemy-pools-a-connection-whose-commit-failed.md) | It **stands**. Two sessions with that fault, and one sound session, sent the same eight bodies apart from their batons. Headers and the lost reply were not compared. | Ran | Nothing is left for the server. The manual could give an event handler that discards the connection after a failed commit. |
