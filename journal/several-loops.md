# Several loops on one edge

This is a design, and none of it is built. No figure here was measured for it.

## The problem

An edge runs all its short SQL on [one loop](one-loop.md), so it can't use more than one core for that. HTTP/2, slow SQL, checkpoints and
shipping use others. A larger machine can run several edges today, at the price of a log and a sync for each.

## What already suits several

- A loop is a `Send` value, `shell::turn::Loop`, with its own poller, mailbox, links, reads, front door and callers. None of them is static.
- Other threads know a loop only by its `Inbox` and its `Facts`. `Edge` would hold a list of each.
- A call's queue, its lease and its caller's leaving are in the core, so the simulation runs them for any number of cores.
- A frame of the log names the group of each record, and a group's folder names no thread. So nothing on the disk would change.

## What must be split

| Today, in `Core` | With several loops |
| --- | --- |
| `Raft` owns the `Journal`, and hands out one job at a time | The log's thread owns the journal. A loop sends it a batch of records, with the last index of each group in it, and hears when that is synced. The thread joins all the batches that wait into one frame. It keeps each group's term, founders and tombstone, because a new segment restates them |
| `Raft::trim` drops a segment that no group needs | Each loop says how far each of its groups may be trimmed. A segment goes once all have let go of it. A purge is complete once all have |
| `Peers` and `Fitness`, in `Raft` | They belong to the node. A peer of 0.4.1 keeps one clock note for each node, so loops with their own would never find their clocks to agree. The first loop keeps both, and sends the others its verdicts at each heartbeat |
| `Room`: the buffer's cap and the disk's reserve | They belong to the node. A loop draws credit in chunks, so that a write is still refused before the cap |
| The page cache's budget and its hand | Each loop has a hand. The node shifts the budget each second towards the loop that misses most |
| Leases, dead nodes, marks, the cluster's time | Every loop is sent each change. A `NodeCall` is asked of all, and answered once all have answered, so a write-off is never confirmed while a loop still serves |
| `Checkpointer` | Each loop has one, and they share the thread for files. The oldest segment waits for all, so the log's size tells all of them to hurry |
| The engine's pool | Each loop has its own, so statements are prepared once for each loop |

## How a call finds its loop

A table in memory gives each group's loop. It is not `id % loops`, since leaders are dealt in turn by id, and all of an edge's could fall
to one loop. A link belongs to one loop at each end, and a peer learns from a reply which link to use for a group. A call or a Raft message that
comes to the wrong loop is mailed on, which is also all that a peer of 0.4.1 needs. A direct client keeps a connection for each loop.

## The order of work

1. Make a group cheap. Ship, poll and publish by node, and have a burst visit only the groups that it touched.
2. Give the journal to the log's thread, with one loop. Plant a bug that acknowledges before the shared sync.
3. Move `Peers`, `Fitness` and `Room` out of `Raft` and `Env`, still with one loop.
4. Let each seed of the simulation pick one to four cores for a node, and a new number at each restart. Plant a term that is sent before it is
   shown, a segment that is dropped while another loop needs it, and a write-off that is answered early.
5. Found two led groups for each loop, once the cluster's version allows it. With today's two for an edge, no more than two loops would have work.
6. Run all loops on one thread at low load, and move whole loops to others as it grows. In the prototype, two threads cost 35% more than one at
   4,000 writes a second. A poller can be watched by another, so one thread can sleep for several loops.
