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

## Left as it is

- `psql` shows `history.jobs` beside `jobs` for `\d jobs`, because the catalog library calls every
  table visible. `\copy` is refused, and the manual names two other ways.
- The command line and the test client each have a small Hrana client. The fault checker uses the
  second, and shouldn't share its reading of replies with the product.
