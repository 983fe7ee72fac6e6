# Syncing only a user's own rows

**The problem.** A token that could sync a database could read all of it, so a technician's phone had the whole workspace. The app should say whose each row is,
and the server should keep pulls and pushes to that.

## Where the rules are

They are pragmas in migrations, like `time_unit`, and are kept by table and column ids in each version's plan. So they follow renames and rebuilds, reach
every home with the release, and are checked when it is published. A setting in the catalog would have needed all of that again. The database's version
decides, and not the phone's, since a user could otherwise name the version with the most generous rules. A table with no rule is not synced.

## What has left a user's rows

A record has new rows and the keys of deleted ones. It doesn't say whose a row was, and a row can change hands with no change of its own, through its parent.

| Option | Outcome |
| --- | --- |
| Send the key of every changed row that isn't the user's now, as a removal | The prototype did. Every phone learns every other user's keys, which may be email addresses, and gets traffic for the whole workspace |
| Old values in records | Every format on the way to the lake would change, and parents would still need a lookup |
| Send all of a user's keys after each change | It is simple and shows nothing, but one edit costs each phone a download of all its keys |
| A digest of the file's keys in its cursor | Chosen |

The cursor has, for each table, the XOR of keyed hashes of the keys that the file holds. A pull reads the user's present keys at the home, in the request that
reads the marks, so both are of one LSN. The two digests differ by the rows that joined or left. Inserted rows are known from the records. The other changed rows
are suspects, and Gaussian elimination over 128 bits finds which of up to 64 suspects make up the difference. If none do, as when children follow their parent,
that one table is sent anew. So a wrong guess is impossible but for a chance of 2⁻⁶⁴, and parents need no logic of their own.

It costs a read of the user's keys in each table that anybody has changed, and two or three requests to the home in place of one. Neither has been timed.
The user's rows must fit in one reply of 32 MiB, because pages of different LSNs can't be made consistent by records that don't say whose a row is.

## Checking a push

We first planned to check each row after the write. That rejects a write whose trigger hands the row to somebody else, which is how a finished job goes back to
the office. So the values that the phone sends are checked, as PostgreSQL's `WITH CHECK` does. A transaction's operations come in any order. So a child may name
a parent that the transaction inserts later, and a row counts as the user's if it was so when the transaction began.

SQLite's comparisons gave three ways to another user's rows, each closed by a rule. `NOCASE` makes `ann` match `ANN`, so owners are compared as bytes. A column of
integers stores the user `007` as the user `7`, so that write is rejected. A parent's key `'07'` equals a child's integer 7, so both must have one affinity.

## What a tester found

All of it came from releases. A read at an earlier version doesn't upgrade a quiet database, so pulls went on under rules that a release had tightened. A user's call now makes a read of
no version first. An older phone joined parents by its own version's key, which after a change of type or collation matched another user's parent, so such a phone is now refused. The same
change of type let any older phone delete two rows by one key, since we had compared keys only by their columns and collations. And a dropped table's rule could not be taken back.
