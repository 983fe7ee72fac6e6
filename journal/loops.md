# An edge's loop, and what its parts give each other

## The problem

A request of the real app costs 303 µs over all servers, and the engine needs 16 of them. The rest is mostly tasks, HTTP/2, routing, polling for
pages and sleeping. Two rounds of tuning left the figure at about 1.1 times PostgreSQL. A prototype that put the unchanged engine in one
run-to-completion loop took 64 µs. So the shell is replaced, and the state machine, the engine and the promises stay.

Four parts are rebuilt at once. This file was written before any of them, to fix what each may expect of the others. Each part's own
file has its options and its gain.

## One turn

A loop is one thread. It owns the state machine (`Core`), with no lock. It sleeps in `reactor::Poller`, and each turn does this:

1. It gives each socket's news to its owner: the front door, the links or the disk.
2. It empties its mailboxes: finished jobs, calls from tokio, and connections that are handed to it.
3. It feeds the core what the links have read, the reads of the device that have ended, and the front door's calls.
4. It takes the core's outputs. Raft's messages go to the links, reads to the device, jobs to workers, and replies to whoever called.
5. It flushes the links first, so that followers start early, then submits the reads, and then flushes the front door.

Whatever is slow or rare stays on tokio, on other threads: accepting, TLS handshakes, dialling, HTTP/2, Hrana's WebSocket, management, shipping
and the driver. A connection starts there, and is handed to the loop as a `reactor::Wire` once it is known to be hot. Nothing on the loop waits.

No part may assume that a node has one loop. A part keeps its state in a value that the loop owns, and not in a static or a thread-local.

## The front door gives calls, and gets outcomes

The gateway implements `reactor::Front`. It checks a request's token, limits and key, finds its group and likely leader in the router's cache,
and gives the loop a `HomeCall`. The loop runs it if it leads the group, and otherwise forwards it over its links. The front door gets one `Outcome`.

That is one try at one node. On anything but a plain answer, and for any request that is not plain, the front door hands the request to the async
path that HTTP/2 takes too, with what is known of the first try. So retries, doubt and the following of moves are written once, in the router. The
checks before a try and the making of the reply after it are plain functions, which both paths call.

The direct protocol is in [the manual](../docs/direct-protocol.md). Its values are the engine's own encoding, so rows are copied and not converted.

## The links give messages, and take them

`net` gives the loop a value that owns its connections to other edges. Dialling, TLS and the greeting stay on tokio. The value reads frames
into a list that the loop drains, and queues what the loop sends until the flush. It carries Raft's batches and forwarded SQL. Where it has no
connection, as to a node of 0.4.1, it passes the message to `Net`, so that the loop has one way to send.

## The pages ask for reads, and get their bytes

The core still does no I/O. A request that misses a page has had no effect. The core keeps it, and gives an output that names a file, a range and
an id. The loop submits the turn's reads in one system call, and later feeds the core each read's bytes or its error. The core then runs the
request again. The simulation carries out the same outputs, with delays and errors. Nothing is polled.

## What the parts gave together

Release builds of 0.4.1 and `42361d5c` ran `tidewater bench --seed 7 --rate 2000 --seconds 60` alternately, on a quiet 32-core EPYC. The new build's clients used the direct
protocol, and 0.4.1's used HTTP/2. PostgreSQL 18 ran for 30 s after each run of 0.4.1, with 64 connections. No answer was wrong, and no request failed.

| Runs in order | 0.4.1 | The loop | PostgreSQL |
| --- | --- | --- | --- |
| Writes for each core-second | 426, 442, 433 | 568, 582, 578 | 377, 388, 403 |
| Write median, ms | 6.0, 5.8, 5.9 | 3.0, 2.5, 2.7 | 3.6, 3.4, 3.0 |
| Write p99, ms | 11.7, 11.0, 11.3 | 10.2, 8.6, 9.1 | 12.8, 11.6, 10.4 |
| Read median, ms | 4.4, 4.1, 4.3 | 2.0, 1.6, 1.8 | 0.6, 0.6, 0.5 |
| Read p99, ms | 9.7, 8.8, 9.2 | 6.9, 5.8, 6.0 | 2.8, 2.5, 2.3 |

That is 1.5 times PostgreSQL, where the target at this rate is 2. PostgreSQL kept 10 ms in one run at 1,000 writes a second, with 333 for each core-second.

The new build then ran higher rates in turn on one cluster, for 15 s each.

| Offered | Served | Writes for each core-second | Write p99, ms | Refused |
| --- | --- | --- | --- | --- |
| 3,000 | 3,006, 2,994, 2,995 | 805, 799, 806 | 45, 54, 59 | None |
| 4,000 | 3,857, 3,391, 3,997 | 959, 802, 1,008 | 4,260, 8,520, 132 | 0, 344, 0 |
| 6,000 | 3,023, 2,772, 3,106 | 777, 661, 738 | About 17,000 | 51,000 to 118,000 |
| 8,000 | 2,535, 2,271, 2,314 | 623, 553, 568 | About 20,000 | 377,000 to 426,000 |

**So the region now tops out near 4,000 writes a second, on 4 of its 12 cores, and serves less when it is offered more.** 0.4.1 once reached 5,000 on another machine, and was
not run above 2,000 here. Our guess that the prototype's cost would carry over was wrong. A request costs 248 µs at 2,000, of which the three loops take 204, where the prototype's took 94 to 100.

## What stands in the way

- **Each loop is 95% busy at 2,000, and still serves twice that.** So about half of its time there is spent for each turn, and not for each request. On another machine a loop made five
  system calls a request at that rate. Its [profile](one-loop.md#where-the-loops-time-goes) is flat, so fewer and larger turns are the likeliest gain, with fewer of Raft's messages. Requests in a turn have not been counted.
- **A request runs 2.5 times, for 1.5 misses.** [The reads' entry](one-read-for-a-miss.md#what-to-do-next) lists what to try.
- **One loop is the ceiling of an edge.** [Several loops](several-loops.md) have since lifted it.
- **Overload costs work.** In an overloaded run, tokio's threads took 7 to 9 µs a request on each edge, against 1 or 2 before. Calls have no deadline yet.

## With several loops and cheaper pages

A plain release build of `7fe28796` ran `tidewater bench --seed 7` on the same kind of machine, with three loops on each edge. Each figure is from one run. No answer was wrong, and no request failed.

| Run | Writes a second | For each core-second | Write median and p99, ms | Read median and p99, ms | Threads at work on an edge |
| --- | --- | --- | --- | --- | --- |
| 12 s each, with no release | 2,000 | 603 | 2.8, 7.5 | 1.6, 4.6 | 1 |
| | 2,500 | 735 | 2.7, 7.8 | 1.6, 5.0 | 1 |
| | 3,000 | 874 | 2.9, 8.6 | 1.9, 5.5 | 1 |
| | 4,000 | 1,134 | 4.4, 13.9 | 3.2, 9.5 | 1 |
| | 6,000 | 687 | 2.8, 8.9 | 1.4, 5.7 | 3 |
| 60 s, with two releases | 2,000 | 601 | 2.5, 7.2 | 1.3, 4.7 | 1 |
| | 3,000 | 716 | 2.9, 10.2 | 1.8, 6.4 | 2 for a part of the run |
| PostgreSQL 18, 45 s | 2,000 | 391 | 3.2, 10.4 | 0.6, 2.3 | |

**That is still about 1.5 times PostgreSQL at 2,000 writes a second.** A thread fills its core at any of these rates, so cheaper requests show as shorter turns and as a higher rate within the limit, and hardly as
less CPU at one rate. Further threads raise the rate and not the work for each core.

An earlier `quick` build, before syncs were spaced, served 10,000 writes a second with a write p99 of 214 ms, and 16,000 from memory with 80 ms. Its first rule for adding threads took a release or the load of the rows for a
lasting strain, and never gave them up. It kept two at 2,000 writes a second, and so did only 366 for each core-second. On one thread that build had a p99 of 22 ms at 3,000, with two releases in 10 s.

What is left, by our estimate of each one's worth:

- **A turn's fixed cost** is about 200 µs on this machine, from the cost of a request at 2,000 and at 4,500 writes a second. Sockets and their wake-ups are the largest known part. It has not been profiled at a low rate on quiet cores.
- **A request still waits for the disk about once,** at [35 to 40 µs](request-pages.md) a time.
- **A release disturbs about two seconds,** which decides the p99 of a run near the limit.
- **Between 3,000 and 6,000 writes a second** an edge can stay on one thread and miss the limit.
