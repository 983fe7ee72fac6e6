# Whole copies, and keys in the feed

## A copy enters at once

A fork or an import is many transactions, and analysts saw each. One that failed stayed in `history.`, and one text value in
it could make a column mixed for the whole app. The options were weighed on paper:

| Option | Why not |
| --- | --- |
| Hide it in reads, and restamp its rows | A feed's `_snapshot > N` would have to reach back into older runs, past retention too. Column types and Iceberg would need their own fixes |
| Hold its records at the edge | The buffer is 1 GiB, and a database may be 10 |
| Have the loader make the changes itself | The lake would hold a second engine's idea of the rows, and not the home's |
| Have the home scan itself at the end | A second large-upgrade path, on the edge's threads |

Instead, a copy's records name no app. The lake then files their rows with databases' own tables, which analysts never read.
At the end a lake node reads them back in order and stores them as parts, as for a large upgrade, and one record names those.
No reader had to change, and moments that are already stored keep their rows. The price is that a copy's rows are stored twice
until retention, though bases leave the first set out.

The home decides between completing and abandoning, and the catalog follows. Before, the catalog went first, but whoever took
over from a dead loader would not have had its parts. This also freed an import from its lake node: another client's 503 used to
send the next batch to a node that didn't know it. Now any node takes up an import by the database's id.

A copy takes no upgrade while it is filled. So a release no longer fails it, and it can be made at an old version.

## Keys

The lake keeps rows by rowid, but a consumer knows them by primary key. Keying the lake that way would have changed every stored
file. A change of declared key is now captured as a delete and an insert at the same rowid. An upgrade's net changes do the same,
and its deletes are numbered first, since a key may pass from one rowid to another.

A deleted database could have been a delete for each row, but that would store its size again. It is one row of
`history._deleted_databases`, which the lake already had.
