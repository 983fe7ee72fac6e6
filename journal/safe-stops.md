# Stopping beside a member that is down

## The problem

A restarted member can't vote until it has heard from the others, [and must not](replication.md). If an edge died and another was restarted
within the minute before a spare came, their groups had no leader. Only a leader can seat a spare, so they stayed down with three of four edges up.

## Options

| Option | Why, or why not |
| --- | --- |
| A note of a clean stop, which lets the disk be trusted | An old image of the disk has such a note too |
| Refuse to stop | The supervisor kills the process anyway |
| Give the stopping edge's own seat to the spare | The group would go on with two live members, and the edge's copy is thrown away |
| **Replace the missing member at once, and vote until that is done** | Chosen. It is the copy that would have been made a minute later |

The stopping edge asks the driver to skip its wait, and the driver does so only for nodes that it finds down itself. To know whether waiting
is of use, the edge runs placement on its own view. So without a spare, or when the whole cluster is stopped, it leaves about as soon as before.

`/ready?stop` also asks the other members, since a leader calls one healthy for 0.6 s after its death, and throughout its stop.

## What it costs

With 32 small databases on a busy machine, the edge left after 2.5 s beside a killed member, and 5.2 s beside a paused one, in one run each.
The wait ends after 32 s, so groups that take longer to copy still stop. Two restarts that overlap now cause a copy.
A yes [holds the others back](bugs/two-edges-are-both-told-that-they-may-stop.md) for 15 s.
