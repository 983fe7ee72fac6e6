# Undoing an upgrade

A wrong backfill reached a thousand workspaces in seconds, and the only repair was a restore, which also deleted later writes. An undo is a restore
whose wanted file is today's rows, less what one version did. So it shares the transaction, the large path, cancelling and the audit trail.

## What goes back

| Option | Why not |
| --- | --- |
| Each cell that still has the upgrade's value | `price / 100` gives many rows the same value. A new row may have a deleted one's id and its price, and a client may choose that value after an undo, which a repeat would then take away |
| Guarded `UPDATE`s at the home, with no wait for the lake | The same, and it can't tell which rows a constraint keeps out |
| Each row that no record has written since | Any edit of a note would leave its price wrong |
| **Each cell that no record has changed since** | It reads the changes since the upgrade, of the tables that it wrote |

A change's [cause](causes.md) tells an earlier undo from a client's write, so an undo can be repeated, undone and done again.

Columns and tables that the version added keep their values. Emptying them would lose data whenever the version had moved it there.

A record has only its net changes. If it ran several migrations, they are replayed one at a time on the state before it. That loads every table,
while the usual undo loads only those that were written, and those that their foreign keys and search indexes need.

## Constraints

Rows are tried in a SQLite file, as only SQLite knows a partial index or a `CHECK`. One that must stay can keep another out, so the try starts again
in a fresh file until none is refused. After 32 tries, a table that still refuses rows stays whole.

If the migration gave rows other keys, the row under an id afterwards is not the one from before. Putting back half of such a pair would double or lose a row,
so that table goes back whole, or the undo is refused.

Two mistakes came out before anyone met them. A row with a NULL key was found by its rowid even after it had got a key, so it was deleted and never put back. And a row
with no key that came back under a new rowid was blamed under that one, and so came back with no parent.

## Races

The plan is made before writers are held. If the transaction begins on a later record, it waits for the lake, and plans again only if a table that it read has
been written. So a busy database's writers wait for the lake's lag and one more plan.

## Mending a fleet

`schema mend --all-failed` and `db restore --app` loop in the command, over calls that are each whole and audited. A job in the cluster would
need state of its own, while here the list of failures and the history are that state. A mend's dry run commits the statements to a throwaway view at the home, and
upgrades that. Rolling a real transaction back could not have said whether the upgrade then works, and a `COMMIT` among the statements would have escaped it.

## Forks

A fork that was made with a version's changes has no record to undo, so it is listed. Its own first version can't tell whether it has them:
after a withdrawal, a fork of an earlier moment has the same one as a harmed fork. So the catalog records the source's version and the
releases that the rows then went through, and the undo follows that through forks of forks. No record says which restore was an undo, so a
fork of a mended source is listed too.
