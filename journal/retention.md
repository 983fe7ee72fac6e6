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

## Deleting

| Option | Verdict |
| --- | --- |
| Readers take leases | State on every read, and a paused reader still outlives its lease |
| A list of replaced files in the manifest | Durable, but rewritten with every edit |
| **A queue in the compactor's memory, and a sweep** | Chosen. A crash only turns the queue into orphans |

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

## Tests

One test writes weekly for 19 months on an injected clock, with databases that sleep throughout.
Random histories run with two days of retention, and 100 further seeds passed once. Planted bugs that
ignore the fence on either side, or skip a missing file, are each caught. The last of those at first
wasn't: the test's scan never met a deleted file, and passed all the same. It now asserts that the
scan did miss one.
