# Reading the newest code against the promises

We read large upgrades, replayed transactions, packed files, past reads, repairs, write-offs, the hooks in
SQLite and computed columns, and then compared whatever looked doubtful with plain SQLite.

## Wrong answers

| What | Found by | Now |
| --- | --- | --- |
| With any retyped column, a sorted `UNION` made reals of integers, and lost hidden columns in triggers | The same queries with and without a retype in an *unrelated* table | [Fixed](retyped-columns.md) |
| `nullif` and a recursive `ORDER BY` ignored a retyped column's type | 60 more shapes of query | Fixed |
| In data from 0.1.0, `code = '7'` no longer found a retyped 7 | The fixture had such a column, and never compared it | Fixed. Its indexes serve again after the app's next version |
| Across databases, `SELECT *` of a `LEFT JOIN … USING` took the key from the table whose name sorts first, NULL or not | 425 joins and subqueries, of which one differed | Fixed |
| `RIGHT` and `FULL JOIN … USING` never merged the key | The same | Refused |
| A subquery that stands for a value repeated the outer rows, once for each of its own | Following that up | It gives its first row |
| `EXISTS` and `IN` lost the row that a correlated aggregate has over nothing | The same | Refused |
| A correlated condition was lifted past a window, an `OFFSET` or an outer join, and `NATURAL LEFT JOIN` with nothing in common became inner | 56 more, aimed at decorrelation | Refused |
| `INTERSECT ALL` and `EXCEPT ALL` miscounted repeats | The same | Refused |

We expected trouble in the protocols, and found none: 26,500 new seeds of the simulation passed, and so did
three large upgrades with cascades, a change of key and a move, read back at each moment. Every fault was in
SQL that we had taken to be SQLite's or DataFusion's business. There may be more in DataFusion.

One stall was found by reading, and has no test. A compaction job's time was estimated from its rows alone, so
a large upgrade of few, wide rows could be passed by the fence for ever. Bytes now count too.

## Tests that had changed

The socket's fuzz test had come to accept any refusal that said "in use". It now keeps its own account of the
ids, and predicts each breach. The other changed assertions are as strict as they were.

## Design

`duplicates` lists signatures, routes and migration files, and no logic. Four files had gained a second job,
and were split: moves (rounds, seals, offers in flight), repairs (pages, spool) and lanes (choosing, carrying
out, finding what has ended).

## Left as it is

- Iceberg's "at least a second old" went by each node's clock, so for a moment one node could show an earlier
  snapshot than another had. It has since been changed to go by the newest commit's time.
- Across databases, `x IN (subquery)` in the select list was refused, with DataFusion's own message. It
  [works now](random-queries.md), as do the correlated subqueries above.
- `max` of a retyped `'7.0'` was 7.0, where a `NUMERIC` column would have 7. That led to
  [more](retyped-columns.md#calculating-and-removing-duplicates).

## A second reading of three late changes

None needed a fix. Reading the second led to [a way to lose data](page-store.md#a-copy-is-mended-before-it-replaces-anything) beside it.

**Restating the members after a removal (`1643b89`).** It is safe if only a leader that has committed a
membership ever repeats it in mid-term. A new leader's repeat is the first entry of its term, and the
other two places that log members do so only if they differ. Recovery can put a checkpoint's members in
front of older entries, so that a real change looks like a repeat, but that entry is under the checkpoint
and committed anyway. One gap is left, in liveness only. If a leader's log is trimmed past a removal in the
100 ms before it restates, it never does, and a full restart before the next checkpoints may wait for the
leaver until that is declared dead. Holding the log back would let a group with no leader pin it.

**Learning commits from the ends of terms (`cf8f474`).** If entry `i` of a term is committed, so is every
earlier entry of that term in any log, since one leader made them all, and so is all that precedes them.
The code takes nothing else. It let a laggard lend records, but not pages if its log had an uncommitted tail.

**Fewer reads for Porcupine (`1db0171`).** It is exactly as strict. Tips only rise, so in any order a tip
holds for one interval. A read is right if it ends after that begins and begins before it ends. So if the
first to end and the last to begin are right, all are. Every tip keeps a read, and with it its stretch. A test
now compares the verdicts on 20,000 random histories with many equal times, over 2,000 of each verdict.

## A third reading: copies, pacing, elections and retypes

**Pacing (`51dd150`) had a tail.** The pace was the rest of a backlog over a fifth of its age. If no writes
follow, the rest shrinks while its age grows, so the manual's "a fifth as long as the outage" was untrue, and
a burst in a healthy cluster was slowed too. A lane now [keeps its pace](stalls.md#catching-up) until a
shipment fails. It can't starve, as a turn allows at least one record. 3,000 new seeds of the simulation passed.

**Mending a copy (`a6c5488`) is right, but nothing tested its main guard.** With the check that a database is
unchanged taken out, the copy got a stale page, and every storage scenario passed. A new one catches that. An old
file that is ahead of its state gives no page without the checksum's word. Damage that nobody can mend keeps a
lagging member waiting for a minute, and a change of leader starts that minute again. The new peer message
needs no step of its own, since an upgrade from 0.1.0 already stops every node.

**Giving way in an election (`a6f8cc6`)** only ends a candidacy, so it can't make two leaders. We tried to make
it prevent one, with a deaf former leader that outranks both followers and campaigns for ever. In 80 runs they
elected another within 750 ms at a round trip of 10 ms, and 2 s at 200. That is now a test.

**The lake (`4f3cb51`, `61004ea`, `98b4aa3`)** was only read. A repeated read uses an entry that is made only
once its time is complete, and still checks the horizon. An overtaken base commits nothing.

**Retypes at a home and across databases.** We ran 100 queries on each of seven columns, retyped from `TEXT` to
`INTEGER`, and from `INTEGER` to `TEXT` and to `REAL`, on a running cluster:

| Of 700 | Result |
| --- | --- |
| 628 | The same. So was every comparison, sort, join and count of groups that both ran |
| 62 | Refused across databases: mostly arithmetic, casts and functions on old text or a mixed column |
| 6 | Another spelling of the same value, from `min`, `max` or a group, as the manual says |
| 2 | Text made of old integers in a column that reads as doubles, as the manual says |
| 2 | DataFusion's dialect, for any column: a `UNION` of text and numbers, and `%` of a real. The manual now says so |

**Changed tests.** No query was taken out of the differential test of versions. Its new queries on `DISTINCT`
and compounds count rows or calculate with them, since either of two equal values may be kept, and a fixed test
says which is. Its check of values as written runs on the five sources that it had, and one more. The analysts'
tests traded refusals for answers. The fault checker is looser in three places, each of necessity: a write on a
WebSocket is told no LSN to compare, forks' rows are left out of answers across databases and checked apart, and
a repeat under a key may get the refusal of the first attempt.
