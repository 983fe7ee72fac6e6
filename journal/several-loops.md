# Several loops on one edge

## The problem

An edge ran all its short SQL on [one loop](one-loop.md), so a region of three edges topped out near 4,000 writes a second, on 4 of its 12 cores. But threads are
dear at low load. In the prototype two cost 35% more than one, since a request is the cheaper the more a turn holds. So an edge needs many loops, and must run them on few threads.

## The choices

These were weighed on paper. Only the last was built.

| Option | For | Against |
| --- | --- | --- |
| One core, with SQL lent to other threads | It is what 0.4.1 had | Six times one loop needs a serial share of a sixth at most, and there are two ways to run a request |
| A core for each thread, and groups move between cores | At low load it is exactly one loop | A group's jobs, calls and checkpoint hold on to its core, so a move would have to chase them all |
| One `Raft` under a lock, with the groups' leaders in loops | Consensus doesn't change | A group could change in the middle of a burst, which the simulation can't show. Each request takes the lock several times |
| Any idle thread runs any loop | The load evens itself out | A loop's state would cross between CPUs' caches for every two or three calls |
| **A core for each loop, and whole loops move between threads** | A loop is one value, so a move is one piece of mail | Each loop has its own bursts, even on one thread |

**What is the node's is shared in memory, and not by mail.** The first design had the log's thread own the journal, and the first loop own the peers, each with messages to and from the
others. A lock that is taken once in a burst needs no such protocol, and adds no hop to a commit. The simulation still replays, as it runs one burst at a time. It doesn't interleave two
bursts, so each step under a lock is argued here.

| Shared | Why it is safe |
| --- | --- |
| The log's open frame | A loop adds its cuts, records and entries in one step, and notes the frame's number in each group. A number is published only after its sync, and in order, which is asserted. A truncation lowers every note that is still waiting |
| What a new segment restates | It follows the records, and not the groups. So a loop that is setting a replica aside only has to say nothing meanwhile, and the other loops write on |
| Segments | A segment names each group that has entries in it. A loop takes out only its own groups' names, and the segment goes once none is left |
| Clock notes | All batches are sealed from one record, so a peer of 0.4.1 sees one node. A loop that read the wall clock before another saw it set passes no verdict on clocks |
| Terms | A loop shows a term to the router in the burst that sends it, before its messages leave. A front door can't ask another loop's Raft, so its witness is now always the shown term |
| The buffer's cap | It is one exact sum. Two loops can pass it together only by the writes that they admit in the same microseconds. Credit in chunks would have stranded room in idle loops |
| Checkpoints | A round is asked for by any loop, and each writes its part at the node's pace. With a checkpoint for each loop, the oldest segment would wait for the idlest |
| Purges | The log is condemned once every loop's replicas are done, and the last loop to end stores the mark. A loop deletes only folders that were dealt to it |
| A caller's lease | It counts from when the call's front door last looked at its clients, and not from when the core did. So a door whose thread stands still renews nothing |

## How things find their loop

- **A group** is dealt when the node first meets it, to the loop that has the fewest of its leader's groups. The id breaks ties, so members mostly deal alike. It stays until the node restarts.
  A node that joins groups and is later made their leader may so have them unevenly until then.
- **A call, a Raft message or a finished read** goes into its loop's tray, from whichever thread read it. That is so on one thread too, so there is one way, and a sender's order holds while loops move.
- **A peer's link.** Each thread has a connection to each peer in its region, which is the kind that 0.4.1 had for its threads. With one thread, all loops share one packet for a turn.
- **A client's connection** is dealt to a front door in turn, and reaches all loops from there. The design had a connection for each loop. That would save two waits for a turn, but at low load it
  would split a client's batch over as many sockets as there are loops. It was not built, and the `loop` byte of a reply stays 0.

## How many threads

Loop `n` runs on thread `n % threads`. Busy time can't choose that number: below, two loops were 80 to 85% busy at 4,000 writes a second, and served 8,000. A [turn's length](shape-of-a-turn.md)
is the delay. So a thread is added when one has spent most of 1.5 s in turns of 0.7 ms or more, or has had a queue for 200 ms, while it got 80% of a core. The 0.7 comes from that entry's
model, and was not tuned. Fewer are tried after 2 s of short turns, unless that rate has lately been too much for them. A try that fails is undone within half a second, and the next waits four times as long.

**The first rule kept too many threads,** and all figures below are with it. It added one after only 100 ms of long turns, which any release or bulk load makes. It gave one up only if the threads' CPU time
would nearly fit in fewer, which it never did, since threads fill their cores at any load. On real 8-core edges it ran four to eight threads at 2,000 to 4,000 writes a second, each 35 to 60% busy.

## Measured

The `quick` profile, the real app with 800 databases, and servers on 7 cores of a machine that was building other code. No answer was wrong.

At 2,000 writes a second, in ten shuffled turns of 500 ms each. An edge leads two groups for each loop, so this counts the further groups too.

| Loops | Threads | µs a request | Against one loop | Medians of a write and a read, ms |
| --- | --- | --- | --- | --- |
| 1 | 1 | 210 | | 1.8 and 1.2 |
| 3 | 1, fixed | 218 | +3.6% ± 1.8 | 2.3 and 1.6 |
| 3 | By the load, which chose 1 | 214 | +1.9% ± 1.8 | 2.0 and 1.3 |
| 8 | 1, fixed | 218 | +3.5% ± 1.6 | 2.1 and 1.5 |
| 3, with syncs spaced by 1 ms | 1, fixed | 205 | -2.5% ± 1.4 | 2.3 and 1.3 |

So many loops cost under 5% more. But the thread was about 85% busy in every row, which leaves little room for a difference, and the medians rose by up to 0.5 ms. An earlier build, with two groups for each
edge, ran at 1,000 writes a second: four loops cost 1.9% ± 1.6 more than the build before them, and 30% more when they were kept moving over one to four threads.

Spacing the syncs took the log's thread from 5.8 to 4.8 µs a request on each edge. That row also met a stall of 126 ms, whose cause wasn't found.

With two loops on each edge and spaced syncs, in one run of 8 s for each rate. The generator shared ten cores with the servers.

| Offered | Served | Writes for each core-second | Cores of the edges | Write p99, ms | Read p99, ms |
| --- | --- | --- | --- | --- | --- |
| 4,000 | 3,960 | 757 | 5.1 | 7.6 | 5.4 |
| 6,000 | 5,996 | 1,013 | 5.7 | 23 | 17 |
| 8,000 | 7,952 | 1,309 | 5.8 | 32 | 23 |

That build also had cheaper pages and SQL, so not all of the gain is the loops'. In a profile at 4,000 the burst, the turn and `take_outputs` had under 1% to themselves together, and no lock showed.

The build before spaced syncs then ran once on a quiet 32-core EPYC, with the whole app and three loops on each edge. Each step lasted about 10 s and had two releases, far more than a real run.

| Offered | One loop: writes a core-second | Write p99, ms | Three loops: threads | Writes a core-second | Write p99, ms | That of a usual second |
| --- | --- | --- | --- | --- | --- | --- |
| 2,000 | 521 | 9.3 | 2 | 366 | 9.2 | 8.3 |
| 4,000 | 900 | 45 | 3 | 462 | 13 | 7.9 |
| 6,000 | 1,040, serving 4,632 | 124 | 3 | 608 | 36 | 12 |
| 8,000 | | | 3 | 763 | 133 | 37 |
| 10,000 | | | 3 | 922 | 214 | 133 |

**So loops raise the rate that a region serves, and not the writes for each core.** Three served at least 2.1 times what one could, and 16,000 writes a second with the data in memory. But at one p99 a thread does about the same work
however many there are, and at one rate more threads cost far more. At 2,000 one thread is just at the limit, and the edge takes a second. Side by side that cost 315 µs a request against 231, for a write p99 of 6.8 ms against 10.7.
The target of 8,000 within 10 ms is missed, and eight loops were not measured against one.

## What went wrong

- **A burst that skips untouched groups misdated a write.** A leader keeps the last time at which its clock was right, and did so as it proposed. A scenario caught a write that was dated before its
  request, after the clock had jumped. An untouched leader now does that one step in each burst.
- **The planted bug of an unshown term went unnoticed** for some minutes of seeds. It needs a read at a replaced leader, by way of a member of the new term, within a fraction of a second. An ending now does just that.
- **The log's thread first stopped the node itself** on an error. A test that deleted its folder as it ended then killed its whole process. The error goes through a loop again.
- **The default took every core, also for edges that share a machine.** A test's cluster on 32 cores had 96 groups in a region. Several such clusters overloaded the machine, and reseeds, which go group by group, ran out of time.
  An edge at a loopback address is now sized as under `dev`.
- **Of 2,500 further seeds, two failed, both in purges.** In one, a node with a single loop had begun a new ledger just as the purge condemned its files, and waited for that ledger for ever. In the other, the
  simulated driver didn't say that the purge was open, as the real one does. Both are mended.

## What to try next

- Start a turn's reads before its finished ones are run, which the model puts at 6% of the p99.
- Move a group to another loop, so that dealing needn't wait for a restart.
- Give checkpoints more than the one thread, if a large edge's fall behind.
