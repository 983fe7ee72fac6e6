# The paths that the main benchmark leaves out

## The problem

The main benchmark sends single statements over plain HTTP. Nobody had timed WebSockets, TLS,
interactive transactions, batches, large results, creation or cold databases on a cluster.

## Method

`tidewater bench --paths --against postgres` takes about four minutes. `--paths connect,batch-1000`
picks some. It starts three edges, a lake node and a store, once plain and once with TLS and tokens.

- Eight clients each have a database of 10,000 rows, and send one operation at a time to each edge in
  turn. Every answer is checked, and every row is read back at the end.
- Latency is the sum of an operation's round trips. CPU is that of all servers, until the lake has the
  writes and they are quiet. A compaction that comes later is charged to a later path.
- PostgreSQL has two standbys and logical decoding, as in the main benchmark, and no TLS. Its statements
  are prepared. Its batch is pipelined inserts, which `COPY` would beat.
- A database is cold once the edges have checkpointed and restarted, and the kernel has been told to
  forget their files. The node must then also ask the catalog where it lives.

**Two things weaken these figures.** Folders were in memory, so syncs were free and a cold read met no
disk. And the 22 cores were shared with builds, at a load average of 55 to 100, which hurts our three
hops more than PostgreSQL's one. Latencies are high and noisy, and CPU is the steadier figure.

## Figures

The lowest and highest of three runs, after the changes below. A path's number counts its rows,
statements or databases. CPU in µs for each operation:

| Path | HTTP | WebSocket | HTTPS | WebSocket with TLS | PostgreSQL |
| --- | --- | --- | --- | --- | --- |
| `read` | 62–94 | 53–74 | 85–121 | 83–106 | 19 |
| `result-100` | 196–242 | 221–232 | 271–596 | 273–521 | 105–123 |
| `result-10000` | 14,800–17,100 | 16,600–17,850 | 17,850–26,200 | 17,300–19,150 | 6,500–7,150 |
| `write` | 156–193 | 158–177 | 209–289 | 183–229 | 175–199 |
| `transaction-2` | 478–572 | 469–529 | 620–629 | 593–649 | 237–316 |
| `transaction-100` | 9,950–11,150 | 8,475–10,125 | 11,300–12,100 | 9,275–11,950 | 3,925–4,350 |
| `batch-10` | 407–430 | 478–568 | 453–523 | 490–521 | 475–553 |
| `batch-1000` | 22,019–25,481 | 31,731–39,616 | 27,308–28,558 | 32,692–40,577 | 27,307–31,154 |

Latency in ms:

| Path | HTTP p50 | WebSocket p50 | HTTPS p50 | HTTPS p99 | PostgreSQL p50 | PostgreSQL p99 |
| --- | --- | --- | --- | --- | --- | --- |
| `read` | 0.5–0.6 | 0.5 | 0.5–0.7 | 1.8–3.9 | 0.02–0.03 | 0.1–0.3 |
| `result-100` | 1.3–2.2 | 0.8–2.1 | 2.1–3.8 | 8.2–13 | 0.1 | 0.5–6.3 |
| `result-10000` | 31–49 | 36–47 | 48–80 | 129–201 | 10–15 | 21–34 |
| `write` | 0.9–1.1 | 0.8–0.9 | 1.1–1.3 | 4.1–7.4 | 0.2–0.5 | 1.5–5.1 |
| `transaction-2` | 2.8–3.3 | 2.9–3.1 | 2.7–4.1 | 5.8–13 | 0.3–0.7 | 2.8–8.2 |
| `transaction-100` | 74–75 | 51–75 | 67–90 | 105–148 | 4.7–7.0 | 13–20 |
| `batch-10` | 1.0–2.3 | 1.8–3.2 | 1.5–2.5 | 4.0–9.3 | 0.5–0.8 | 4.6–9.5 |
| `batch-1000` | 21–72 | 23–93 | 24–74 | 40–190 | 41–69 | 86–124 |

All over HTTPS, with no equivalent in PostgreSQL:

| Path | p50, ms | p99, ms | CPU, µs |
| --- | --- | --- | --- |
| `cold-read-100` | 0.7–1.0 | 2.5–5.4 | 283–1,700 |
| `cold-write-100` | 1.1–1.6 | 6.0–7.9 | 401–467 |
| `cold-read-2000` | 1.0–1.2 | 2.6–5.0 | 481–865 |
| `cold-write-2000` | 1.4–2.1 | 4.6–7.1 | 961–2,404 |
| `connect` | 1.9–4.1 | 4.8–14 | 372–498 |
| `create-1` | 7.9–10 | 19–26 | 1,755–2,040 |
| `create-1000` | 159–201 | 241–282 | 38,751–41,666 |

A creation includes a first write to the last database made. Cold requests are within their 20 ms, but
that is not shown on a disk.

[The figures of 0.2.0](figures-0.2.0.md#other-requests) have a later run, on a quiet machine with a disk.

## The worst gap: interactive transactions

In the first run, at a load average near 20, a transaction of 100 statements took 44 to 80 ms and 12.5
to 15.7 ms of CPU, against PostgreSQL's 4.0 and 4.4. A statement cost twice what a lone read did. Each
went to another thread and back, because SQLite can stop a write only by rolling back its transaction,
so it couldn't be tried on the small budget.

| Option | |
| --- | --- |
| Only reads on the core's thread | Half the statements at best |
| Prove from its bytecode that a statement is short | Triggers, functions and pages on disk all defeat it |
| **Try it, and make the transaction again if it goes over** | Any statement. The rare slow one pays for the earlier ones twice |

Only the last was built. The transaction holds the lock or a snapshot, so its pages stand still, and the
engine is given its clock and seed. Safety doesn't rest on that: the second making must give every reply
that the client has seen, or the transaction is rolled back. The trail is dropped past 256 requests or
128 KiB, and the transaction then uses another thread as before.

Old and new alternately, three times, each over all four ways. The median of the twelve, and their range:

| Statements | Edges' CPU before, µs | After | p50 before, ms | After |
| --- | --- | --- | --- | --- |
| 2 | 630 (498–800) | 503 (434–612) | 3.0 (1.8–3.7) | 2.9 (1.8–9.0) |
| 100 | 13,500 (10,000–18,050) | 9,950 (7,050–11,925) | 80 (63–140) | 65 (44–181) |

CPU was lower in all 24 pairs. The gain in latency is within the noise.

I guessed that the hop was half the cost, and it was a quarter. A statement now costs about what any
request does, and so **the gap is still there: 2.5 times the CPU, and over ten times the latency.**
The rest is forwarding, confirming the leader, and probably the naps of [working in turns](turns.md),
which save nothing for a client that waits for each reply. A batch avoids all of it.

## A TLS handshake

A new connection held an edge's one thread for over a millisecond, and `perf` put 70% of it in P-384.

| Change | Edges' CPU, µs | p50, ms |
| --- | --- | --- |
| None | 1,125–1,270 | 13–29 |
| Certificates on P-256 instead of `rcgen`'s default | 808–972 | 6–7 |
| And X25519 first in the list of groups | 888–890 | 8–9 |
| **And no P-384 in that list** | 307–343 | 1.5–4.2 |

The first and last rows alternated three times, and the others are two runs each. The third was a wrong
guess: this `rustls` ranks groups itself, and asks a client that sent another share to start again. The
price is 128-bit curves in place of a 192-bit one, and a client that offers only P-384 can't connect.

## Large results

A result of 10,000 rows cost 2.1 times PostgreSQL's CPU. I expected the
try on the serving thread that is thrown away to matter most. By its budget it is about a twenty-fifth. A profile
of the three edges showed these instead:

| Share | What | Change |
| --- | --- | --- |
| 21% | Writing JSON: decoding each value, checking its UTF-8, and escaping it byte by byte through a writer | Plain ASCII is checked and copied eight bytes at a time, in a small buffer |
| 13% | The kernel clearing fresh pages. Each 256 MB that passed through the memory budget made the allocator give everything back | It does so only if 32 MB were held at once |
| 13% | Copies | A piece of JSON is sent from the buffer that it was written in |
| 7% | Encoding values, through a dynamic iterator and serde | The same bytes, written directly |
| Not shown | The first try | A statement whose last result in that database was over 512 KiB starts on a worker |

Before and after, alternately, by `tidewater bench --paths result-10000 --against postgres`. CPU in ms for
each result, in the order of the runs. The 32 cores were shared with builds, at a load average of 60 to 95,
so latencies meant nothing and even CPU varied by half. The later build also has that hour's other changes.

| | HTTP | WebSocket | HTTPS | WebSocket with TLS | PostgreSQL, in the same runs |
| --- | --- | --- | --- | --- | --- |
| Before | 25.2, 19.7, 21.1 | 23.0, 18.2, 20.2 | 24.9, 21.5, 23.8 | 21.1, 20.6, 23.1 | 10.1, 8.5, 15.0 |
| After | 15.5, 13.6, 15.4 | 13.6, 11.8, 14.9 | 17.0, 16.4, 18.7 | 16.1, 17.5, 16.2 | 8.8, 11.1, 10.2 |

Against the median of PostgreSQL's six, HTTP went from 2.1 times to **1.5 times, which still misses the
target of 1.** The worst single run after was 1.8. In a later profile, copies were 14%, JSON 14%, SQLite's
machine 8% and reading its columns 8%, and the rest was spread thin. Two of three results also cross a second
node, and Hrana's JSON tags every value.

Letting the decoded rows share the peer's reply saved one more copy. It was built and dropped: that reply is
counted as memory that comes back by itself, which it wouldn't while a client left its rows unread.

## Long transactions, again

Nothing was changed, and they cost 1.6 to 2 times PostgreSQL's CPU. A statement takes the edges 108 µs where a lone
read takes 80. The profile is flat: the kernel has 42%, the runtime, gateway and network code 20%, SQLite 9% and the engine with
its trail 3%. So the cost is that of any small request that waits for its reply: two sockets where PostgreSQL has one.

Confirming the leader only at `BEGIN` and `COMMIT` would save a round trip for each statement that is sent
straight to it. It was not built, since a deposed leader would then answer reads from its own copy, which P3 forbids.

## What is left

- A single creation costs about 2 ms of CPU, and one among a thousand 40 µs.
