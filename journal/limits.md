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

## Elections under large requests

200 unread replies of 20 MB caused elections on a busy machine, and never on a quiet one. We expected a large copy
under the core's lock. A sampler of each serving thread's system call, and then `perf record -e context-switches`
with stacks, showed a thread that used almost no CPU and mostly waited:

| What held the serving thread | Longest seen | Now |
| --- | --- | --- |
| `mmap` and `mprotect` in `pthread_create`, for slow statements and `spawn_blocking`. They need the memory map's write lock, behind threads that are faulting in pages | 2.9 s in one spell | It queues work for a thread that only starts workers |
| The lock of a connection, while another thread appended 20 MB to its buffer | 0.46 s | Large frames are queued as they are |
| Encoding a checkpoint's state, with a half-staged 200 MB write in it | 0.7 s | The state shares the log's chunks, and is encoded with the file |
| Encoding and decoding a dozen large requests in a row | 0.9 s | They are decoded on a worker, and encoded one at a time with the sockets read between |

The same runs showed that 105 to 167 of the 200 forwarded reads ended as `OUTCOME_UNKNOWN`: a connection dropped
any reply that had 128 MiB queued ahead of it. Replies now always queue, and count against the budget.

One cause is left. With over 100 runnable threads on 32 cores, a serving thread still waited 0.67 s for the memory
map's lock in a page fault within `recvfrom`, and that cost an election in one run of two. Heartbeats from a thread that
touches no new memory would survive it, but would also keep a leader whose serving thread has hung.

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
eight arenas. Files now grow by blocks, and a thread purges the arenas each time a quarter of the budget has been freed. What
remained in the last row was on followers too: the log's entries, and the write put together from them, until a checkpoint.

| Option for committed writes | Against |
| --- | --- |
| Stage them in files | A second path for every reader of deltas and records |
| Count them, and refuse when full | A loader's second transaction would fail at `COMMIT` because of its first |
| **Count them as draining, checkpoint at once, and let later work wait** | Chosen. A large commit can wait 20 s |

Followers can't refuse, so they tell their leaders, who begin no further large write. With eight transactions of
100 MB at once, the three edges peaked at 2.1 to 3.2 GB before, and at 1.0 to 1.9 GB after, page cache included.
Four commit and four are refused, either way.

**A test that raced.** It sent 50 requests for 30 MB at once and waited for a refusal in the log, and once none
came, with no stall in the group's log. We first blamed a slow machine, since queued requests time out after 10 s, but
one core shared with four busy loops still reached the budget. The fault was the system's, and needs a *fast* machine. A reply
was not counted from its statement's end until it had been encoded and decoded for the front door, which takes longer
than making it. With cores to spare, up to 47 of the 50 ran where 35 fit, and the excess closed older replies'
connections, which logs nothing. A reply now counts on the way too, and the test sends one request at a time.

## Error codes

libsql-server's `hrana/stmt.rs` sends primary codes only, calls `SQLITE_ERROR` `SQLITE_UNKNOWN`, and has two codes of its own for SQL that
doesn't parse or that SQLite rejects at an offset. We send the same, but keep SQLite's messages without its prefixes. We expected Prisma
to give `P2002` then. Its adapter reads a numeric code that the remote client never sets, so no server can.
