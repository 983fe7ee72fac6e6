# Statistics on shared connections

## The problem

`ANALYZE` did nothing, since SQLite keeps statistics with a connection's schema, and tenants share connections. A query that had two indexes to choose
from could take 47 to 125 times as long as in a SQLite file.

## Options

Only the last was built. The others were judged on paper.

| Option | Catch |
| --- | --- |
| A real `sqlite_stat1`, whose rows count in the fingerprint | Each analysed database needs its own connections. One for 120 tables takes tens of milliseconds to open and megabytes to keep, so a fleet that ran `ANALYZE` would thrash the pool |
| One set of statistics for an app | One tenant's data would steer the others' plans |
| Load all of a database's numbers into the connection when it changes hands | Every request pays for hundreds of indexes, and still can't use a statement that was prepared for another |
| **The planner asks for a table's numbers when it comes to that table** | One more hook in SQLite |

The hook also covers triggers, and a statement that SQLite plans again in the middle of a run. It tells us which numbers a plan rests on, so a
prepared statement is kept under its text and a hash of just those. A request to a database with no statistics tests one field of its header.

## Choices

- **Numbers are rounded,** rows to a power of four and matches to a power of two, so that databases of like size share statements. A database with no
  table of 1,000 rows keeps nothing. How many variants a real fleet would have was not measured.
- **Only the numbers change.** `sqlite_stat1` would also switch on skip-scans, seek-scans and Bloom filters. Our patches for retyped keys and the search
  for SQLite's faults have never met those.
- **Upgrades plan by no statistics.** They must give the same rows, rowids included, wherever they are run again.
- **It runs on a connection of its own, after the commit.** On the client's, it would change the loaded schema, and see an older version's names. The numbers
  are kept by name, so a client of a version that calls a table something else gets no statistics for it.
- **It needs the lock only if the numbers have changed,** and does nothing where it can't write. Programs that sent it while it was harmless keep working.
- **`PRAGMA optimize` still does nothing.** Programs send it at every connect, and each would load the schema on a worker.

The numbers lie in the side file, and their digest in the header. 0.4.1 ignores both, and may forget the digest, which loses only the statistics.
