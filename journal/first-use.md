# First use

The tests knew the right way to do everything. So the product was also tried from the README and the
manual alone: the demo, a Drizzle app through a release in both of drizzle-kit's dialects, a move,
the console, `psql`, import and export, a TLS cluster on loopback, and about fifty wrong commands.
The main paths worked the first time. The faults were all at the edges, and four could harm data.

## What could harm data

| What was tried | What happened | Now |
| --- | --- | --- |
| drizzle-kit's `sqlite` dialect, adding a column to a table that it also rebuilds | It writes `SELECT "id", "due" FROM invoices` before `due` exists. SQLite takes the unknown name for a string, so old rows got the text `due` in an integer column. The dry run said that all was well | The migration is refused, with its line |
| A script with statements commented out by `/* … */` | The shell cut its input at the first semicolon in the comment, and ran the `DELETE` on the next line. The import of a dump had a copy of that logic | One function decides where a statement ends, and an open comment never does |
| `retention = "18m"` | The library that reads spans takes it for 18 minutes. Only `dev` refused zero | A bare `m`, zero and less are refused everywhere |
| A misspelled name in `spanning_regions` | It was accepted, so the region wouldn't span. Only `dev` checked it | `dev` and real nodes share one check |

For the first there were three options.

- Turn double-quoted strings off everywhere, as SQLite advises. Clients' SQL and imported schemas
  that work on a plain file would then fail.
- Leave the new column out of the copy. That is what drizzle-kit means, but it guesses, and the same
  guess would hide a misspelled column.
- **Refuse it when publishing.** A migration runs on every database and can't be edited afterwards,
  so it can be held to a stricter rule than a query. Only names in the statement itself count: an
  old trigger with such a string doesn't block a backfill.

## What was confusing

| What was tried | What happened | Now |
| --- | --- | --- |
| `SELECT 1e999` in either shell | "The reply is not JSON", for the whole result | It shows `inf` |
| `--at 2030-01-01` | 30 silent seconds, then advice to try again | Refused at once. Any other wait says what it is for after 3 seconds |
| A real cluster without `--ca` | Advice to start a cluster | It names `--ca` |
| `http://` for a real cluster | "The outcome is unknown" | It names `https` |
| A database's URL as `--url` | Advice meant for libSQL clients | It asks for a node's URL |
| A misspelled table in the lake | Only "not found" | It lists the app's tables |
| `init` with two edges | It wrote a cluster that can't have a group of three | Refused |
| After `init` | Nothing said how to connect, which ports are used, or that `store.key` must be copied | `init` prints the three variables, and the manual has the rest |

A dump and a `cluster.toml` were also saved in about 25 ways each, with other line ends, marks and
characters. Each was read alike or refused with its cause, except that a line break inside a dump's
string is kept as saved. That is right: it is part of the value.

## A second pass

The same walk was made again later: the README, a Drizzle app through a rename, a retype and a drop
with an old client writing (302 of 302 writes kept, none refused), moves, the console, `psql`, DuckDB,
a drain and a restart. Four faults came up. All four had tests nearby that stopped one step short.

| What was tried | What happened | Now |
| --- | --- | --- |
| Drain a node, kill all nodes, start all but that one | Every group that it had been in waited for it, the catalog's too | Healthy in 0.3 s |
| Move a database under a transaction that writes every 50 ms for 14 s | The move took 13.8 s | The transaction is rolled back after 2 s |
| `schema mend` with the right fix, on 600,000 rows | After 5 s it failed with the old cause | It waits, here 33 s, and reports the try that saw its write |
| A dry run on two databases | "Tried on 1 database", and no word of the other | All are tried, or listed with a reason |

**The drain.** The commit index isn't stored, so a restarted node starts from its checkpoint's, and
asks every member of every membership since. An idle node checkpoints seldom.

- Checkpoint at each removal. That writes all dirty pages of all groups, and the drain would have to
  hear from each member.
- Store the commit index in the shared log. That is a new format, and needs the same waiting.
- Ask only the newest membership. It may be uncommitted, and then the leaver may hold a vote or an
  entry that an old disk has forgotten.
- **Log the membership again once it is committed.** A repeat in the middle of a term is written for no
  other reason, so a log that has one proves the commit. It needs no new format, and the drain only
  waits for one more entry. 3,000 Raft seeds and 1,000 simulation seeds pass.

The first version held the drain back through the group's status. The drain doesn't read that: it waits
for the reply to `SetMembers`.

**The move.** The grace was counted from the end of the last round. A lone move's target goes quiet
while the seal waits, and a quiet target is proved alive by another round. The old test's transaction
was idle, so its own 5 s limit ended it and the test passed.

**Mend.** Waiting until no try is due would never end under steady writes. So a home says which LSN its
last failed try saw, and the command waits for one at or past its own write.

**The dry run.** The first guess was that the busy database had been skipped. It was the idle one: a
database that wasn't loaded gave "still loading", which was dropped like any fault. That left out
just the databases that most of a real sample is. The worker now loads them.

The protocol between nodes was still at version 1 after several messages had changed. It is now 2.

## Left as it is

- `psql` shows `history.jobs` beside `jobs` for `\d jobs`, because the catalog library calls every
  table visible. `\copy` is refused, and the manual names two other ways.
- The command line and the test client each have a small Hrana client. The fault checker uses the
  second, and shouldn't share its reading of replies with the product.
- SQL across databases compares a retyped column as written, and a home as its declared type. After a
  retype to `INTEGER`, `amount > 100` counted 313 rows in the lake and 214 at the home. Following the
  home needs SQLite's conversions in the comparison keys, and would change answers at old snapshots.
  The manual gives a view and a cast, which agree with the home.
