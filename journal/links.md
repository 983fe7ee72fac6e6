# A loop's links to other edges, and the layout of Raft's messages

## The problem

A Raft batch passed through a connection's task, a queue and the serving task. A forwarded call also had a task and a timer of its own. With the core on
[one loop](loops.md), each would have crossed a thread twice as well. And MessagePack took 10 µs of a request's 303, in Raft's messages alone.

## Who owns a connection

These were weighed on paper.

| Option | For | Against |
| --- | --- | --- |
| A new kind of connection, which only loops use | Its state needs no lock | 0.4.1 doesn't know it. Silence, detours and a node's goodbye would have to look at two connections, or be written twice |
| The loop owns today's connection and all its state | No lock, and the same wire | Tasks send on that connection too, and parcels and leases reach into it from other threads. Each of those would become mail |
| **The loop owns the socket, and the state stays shared** | The same wire, and every rule is written once | Each message takes a few locks, which are nearly always free |

So the aim of no lock was not met, and the aims of no task, timer or other thread were. `Connection` does no I/O. A task or a loop moves its bytes, and both read frames
with one `Intake`. Every test of connections runs with each of the two.

- **A connection changes hands while it is in use.** Peers dial a node while it is still reading its log, long before it has a loop. Closing those connections
  would have left calls in doubt, so the task hands one over between two writes.
- **The loop counts the ticks of silence.** If a task went on counting while the loop stalled, the node would blame its peers for its own stall.
- **The loop sees only plain calls to their end.** Once a leader is silent, or 2 s have passed, the call becomes a future for the router, which has the rules for giving up.
  Doing that after the router's own 100 ms was the first idea. It would have moved every call to the costlier path just when a region is overloaded.

One test failed at first with a loop on a thread of its own. It queues 10 MB of middling calls, and expects most to overflow. The loop emptied the queue as fast as it filled, so
Raft's connection took too many. The limit of 512 KiB counts only what the kernel has not taken, as it always did. The test's loop now takes its turns on the test's thread,
so that the pile is one turn's. `TCP_NOTSENT_LOWAT` would bound the kernel's part too, and has not been tried.

## The layout

From cluster version 4, appends, their answers and the clock's note are in postcard. It names no field, as a layout by hand would not, and it needs no code for each field. Other
messages stay in MessagePack inside the same batch, so they can still grow. A frame's head and an entry's length keep their bytes, and are read without serde's general decoder, which
allocates each time.

## Figures

These are from one `perf` run of 12 s for each kind of client: the real app, 1,000 databases, 2,000 writes a second. They are the loops' samples, in µs a request over three edges.

| | The direct protocol | Stock clients, of which two in three are forwarded |
| --- | --- | --- |
| The loops in all | 153 | 188 |
| Raft's batches, in the new layout | 0.2 | 0.2 |
| All MessagePack, such as log items and forwarded calls | 1.9 | 4.7 |
| The rest of `replication` | 2.6 | 2.4 |
| `net` | 0.6 | 1.8 |
| TLS, with that of clients | 4.2 | 8.2 |
| The kernel's sends and receives, with those of clients | 7.3 | 13.3 |

**Trust these only roughly.** The machine was compiling beside them, and both runs broke the limit on latency. The loops were nearly full, so their turns were large, which hides what each turn
costs. The old profile had 10 µs for Raft's MessagePack and 10 for the rest of Raft and applying, but it counted callees and came from a quiet machine.

**Neither change has a gain of its own yet.** A build that could switch each off within one run was not finished. `replication/examples/cost.rs` times both layouts side by side, and has not been run since.

## What was left, and why

- **Forwarded calls stay in MessagePack.** The two columns put that at about 3 µs, or 1.5% of a stock client's request. Postcard might save half, and `SqlRequest` could then never gain a field.
- **Raft's passes over groups and its allocations** are inside the 2.6 µs, so there is little to gain. A round already asks only the quickest follower, and one that has an entry to carry shares its message.
- **What is left is the number of messages,** since each wakes a loop. Two ways to send fewer have not been measured:
  1. Start all of a node's rounds together, and at most every few hundred µs. A lone client that reads in a row must not pay that wait.
  2. Send entries to the slower follower only every 10 ms, or once a commit is 3 ms late. That would nearly halve a write's messages at low load, and save a third of its syncs. It would lengthen the
     tail whenever one of the two other disks is slow, and the leader's heir would have to be the quicker follower.
