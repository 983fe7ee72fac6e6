# Limits: time, memory and clients that leave

**Problem.** The engine assumed that a step of SQLite is short, and that SQLite reports every refusal. Neither
holds. One `LIKE` held an edge's thread until its followers called an election, and then did the same to the next
leader. `instr` ran minutes past the limit of 30 s. Ordinary inserts corrupted FTS4. Twelve sorts, each within its
limit, took gigabytes. Nothing stopped when its client hung up.

Figures here are from unoptimised builds on a busy machine, so only the memory means much. The cost to a short
request was reasoned about and not measured: it reads no clock, takes no lock and makes no claim, and pays for one
counter at each allocation and one comparison at each step.

## Refusals that SQLite swallows

The inline budget lowered the length limit to 64 KiB, and took "too big" for "over budget". FTS3 ignores the result
of binding a block, and stores NULL. The limit also hit our own reads of a large schema.

| Option | Verdict |
| --- | --- |
| Never run inline on a database with FTS3 | Leaves the same fault at 8 MiB, and the large schema |
| Hook each of the twenty places that read the limit | A patch that the next SQLite outdates silently |
| Let FTS3 store larger rows | Forks, restores and reads of the past would then refuse them |
| **Keep the limit at 8 MiB, notice large values in the allocator, and hook the one function that binds** | Chosen |

Every refusal is now noted in the meter before SQLite hears of it, and the note decides the outcome. Reading the
paths from note to reply found three more faults. A deadline that passed just after the commit reported a
committed write as failed. A `SAVEPOINT` that made FTS write was not rolled back when it passed a limit. And
temporary files counted against their limit after they had been closed.

## Time

A thread can't be killed, and a process for each statement would cost more than a whole request does. Sending
suspect functions to another thread protects the leader, but still leaves them running for hours. So all work
reports to one meter, which reads the clock after each 100 steps:

- `LIKE`, `GLOB`, `instr`, `replace`, `trim` and `unhex` are ours. Three became linear, so the statement that
  outlived its limit is now simply answered. Indexes rest on these, so they are compared with SQLite's on
  random text, including broken UTF-8 and zero bytes. Defining `like` loses the planner's use of indexes, which one
  small function in C gives back.
- `json_patch` and FTS's snippets, offsets, phrases and `NEAR` are quadratic too, and too large to write again.
  Each loop has one line in `limits.patch`.
- The parser and planner have almost no checks, but they allocate all the time. The allocator counts, and
  refuses a call that goes on after it was stopped.
- Inline, time counts as steps, less the longest gap, so that a thread that was descheduled sends nothing to the
  slow path. The simulation reads no clock, and still replays.
- A turn of 256 requests that each use their whole budget is longer than an election. So a turn has a share
  too, and a costly database is put off first.

**A wrong guess.** We took SQLite's survival of any failed allocation on trust. The first `INSERT` of a large
`zeroblob` crashed the leader: when the pre-update hook can't expand the row, SQLite frees it and stores it anyway.
We then refused allocations at sampled points in every request of the engine's random, case and version tests, and found a
null pointer in a hook of our own. Memory is now never refused within the row hook, and elsewhere only as a last resort.

**Large replies** were copied twice on the serving thread, some 45 ms each time for 31 MB, and four could end
together. Both copies are now made on other threads. A forwarded one still shares its connection with
heartbeats, which on a slow link could cost an election.

## Clients that leave

A call that is dropped sends one frame to its peer. The edge looks over its waiting callers every 50 to 100 ms, as a
flag for each call would cost every request an allocation. That leaves a moment in which a `BEGIN` gets the lock, so a
reply that opens a transaction is checked as it leaves.

On the lake, the query's task was being aborted already, but a join never reached a point where that takes effect.
Pausing on each join's input and output stopped a cross join, but not a selective one: a batch of 8,192 rows
against 120,000 took 15 s, and over 25 s in a hash join on `_db`. With slices of 256 rows for joins that may drop
pairs, both were idle about a second after the client left.

## Memory

Fixed shares for each database waste the node, and first come, first served lets one tenant keep it all. So anyone may
take what is free, and the heaviest user pays when nothing is. A reply can't be refused once its write has committed,
so it is counted anyway and displaces its database's oldest unread one.

| Peak of the leader, MiB | With the budget of 1 GiB | And with blocks and purging |
| --- | --- | --- |
| 12 sorts of 300 MB | 2,635 to 3,035 | 1,204 |
| 200 unread replies of 21 MB | 1,469 to 1,619 | 1,581 |
| 8 transactions of 100 MB, at once | 5,650 | 3,412 |

The budget alone was not enough. Temporary files doubled as they grew, and jemalloc keeps freed memory for a minute in
eight arenas. Files now grow by blocks, and a thread purges the arenas each time a quarter of the budget has been freed. A
commit is counted until it is logged. What remains in the last row is on followers too, so it is the log and the buffer, which
this budget doesn't cover.

## Error codes

libsql-server's `hrana/stmt.rs` sends primary codes only, calls `SQLITE_ERROR` `SQLITE_UNKNOWN`, and has two codes of its own for SQL that
doesn't parse or that SQLite rejects at an offset. We send the same, but keep SQLite's messages without its prefixes. We expected Prisma
to give `P2002` then. Its adapter reads a numeric code that the remote client never sets, so no server can.
