# Retention and deleting files

## The problem

History must end after 18 months without taking a live row, a watermark or a running query's answer
with it. Files must be deleted although no node knows who is reading or writing them.

## Snapshots pin nothing

Iceberg keeps each snapshot's files until that snapshot expires. At a commit every 0.7 seconds for 18
months, compaction would then free nothing. Ours are answered from today's files, so retention is
just a horizon in `head`. A reader checks it against the same `head` that it plans from, and checks
again whenever it plans again. So it gets its whole answer or `PAST_RETENTION`.

The horizon follows the earlier of the committer's clock and the time to which history is complete,
which comes from the edges' clocks. One node with a wild clock can't expire anything. The price is
that a group which is cut off stops retention, which is the safe way to fail.

## A base for quiet tables

Changes can go only behind a base. We weighed two ways to give a quiet table one:

| Option | Cost |
| --- | --- |
| Cut one at the present, every so often | Sixteen copies of a large table that hardly changes |
| **Cut one at the horizon, from the runs that have passed it** | One copy |

The second has a snag. The base may lie before the horizon, where the log can no longer be read to
learn which databases had been deleted. But only cuts after the horizon will ever use it, so it can
leave out all that had ended *by the horizon*. That also gets a deleted database's rows out of tables
that never change again.

## Dropped columns

A soak that releases every six seconds had bases of over 80 columns after ten minutes, for a table of six.
A live row kept its value in every column that it had ever had, so dropping one never took its data out of
the store. A base now leaves out the columns that no version knows which is live at the horizon or later.
Databases upgrade lazily, so that is judged by the oldest version that any in the shard had then.

## Deleting

| Option | Verdict |
| --- | --- |
| Readers take leases | State on every read, and a paused reader still outlives its lease |
| A queue in the compactor's memory, and a sweep | The first choice. A crash turned the queue into orphans |
| **A list of replaced files in the manifest, and a sweep** | Chosen. It is rewritten with every edit, at about 28 bytes a file |

The queue looked harmless until a soak with kills. Orphans waited six hours for the fence, and then went
back into the queue for 15 minutes, so a node that is killed more often than that would never have
deleted any. Now the edit that replaces a file records when it is due, and whoever has the shard deletes
it. So an orphan is something that no reader was ever given, and needs no grace. That let the fence move
up to ten minutes. A job that may take longer dates its files ahead, and one that the fence has refused
allows twice its time when it tries again.

The grace period is a courtesy. Safety comes from readers planning again, and from treating a file
that a newer `head` still names as an error. Iceberg readers can't plan again, so their files stay 15
minutes.

The sweep can't go by an object's age alone: a writer may stall for any time between its put and its
commit. So every name carries a time of birth, and `head` carries a fence that only rises. The
committer refuses what was born before the fence, and the sweep takes only that. The clocks decide
how soon garbage goes, never whether it is safe.

Reading the code for faults turned up two more. A job planned under an older horizon could have
replaced the oldest base with one that doesn't serve every retained time. And a bucket that had lost
`head` would have become a new lake, whose sweep then deleted the old one. Both are refused now.

A third reading found a way to lose a base. A compactor whose offer went unanswered applied its edit
again, to the newest manifest. If the first offer had been committed, and the node then stalled while
another thinned that base and deleted it, the edit brought back a base with no files, and reads of that
era failed. An unanswered offer is now only repeated as it was. `apply-an-edit-twice` plants the old way.
Its test passed twice with the bug planted before it had the right shape: a merge across the base's place
makes the edit void, and usually follows at once.

## Tests

One test writes weekly for 19 months on an injected clock, with databases that sleep throughout.
Random histories run with two days of retention, and 100 further seeds passed once. Planted bugs that
ignore the fence on either side, or skip a missing file, are each caught. The last of those at first
wasn't: the test's scan never met a deleted file, and passed all the same. It now asserts that the
scan did miss one.
