# Slow statements take turns

An edge gave each slow statement a thread at once, and [a burst of them deposed its leaders](bugs/burst-of-slow-statements-deposes-leaders.md).
A fix had to bound the threads that run, and keep the promise that a slow statement holds up only its own database.

## Options

Only the last was built. The others were dropped by reasoning, and have no numbers.

| Option | Why not |
| --- | --- |
| A few statements for each core, each run to its end | A few that never end would hold up every other slow statement for 30 s. Cold reads and large replies are slow statements too |
| Start all, and share the cores in slices | In a large burst all would miss their 30 s together, and each would hold its database's lock meanwhile |
| Lower the priority of long statements further | On a busy machine they would get nothing |
| Serve the newest first | Clients that each wait for a reply would starve each other |
| A line for starting, and slices for what lasts | Chosen |

## The design

**The line** (`edge/src/slow_line.rs`) is part of the core, so the simulation runs it. Work counts against the cores only for its first 50 ms, two for each core.
Databases take turns in order, and every other turn goes to the newest database whose work has lately been short. With four running for each core, those in order start
ever more slowly. A new request waits with no lock, so its database's short writes go on. A transaction's request waits too, but gets every other turn and is never refused.

A tester of the first version found two mistakes. A transaction went first only within its database, so each of its statements waited a whole round with the lock held: 49 s in place of 2.
And the pace held even after its call had ended, so 24 parallel reads of 10 ms took 21 s beside long statements. Now an end lifts the pace, and short work earns its database another turn.

A crowd is served to the last, for up to 30 s. A line that has grown for 2 s is an overload, and is then cut to 250 ms, so no backlog outlasts it.

With the line alone, the burst of reads still kept light databases waiting for 2 s in a debug build. Each request first used up its budget on the loop, 400 of them in a row.
So while calls wait, a statement that has outgrown that budget eight times in a row goes straight to the line, but for one try in eight.

**The slices** (`engine/src/slices.rs`). After 50 ms a statement books 20 ms at a time on one of a few lanes, and sleeps until then. A semaphore was the first idea. But a holder that
waits for a hung disk or for memory would keep its permit, and a booking needs no release. Slices go by the wall clock. By the thread's CPU time, a starved edge would book more than it has.

The cores are counted twice a second, as a quota or an affinity can change.

## Costs

- A long scan that mostly waits for the disk uses up its slices all the same. With more such scans than cores, each is slower than it was.
- A transaction's statement has the node's own priority only while there are cores to spare.
- Time in the slices' sleep counts against a statement's 30 s, as time in the kernel's queue did.
