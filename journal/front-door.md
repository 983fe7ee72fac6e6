# The cost of the front door

## The problem

The goal leaves about 220 µs of CPU for a write and its six reads, in all processes together. Each of
those seven is its own HTTP request, so a microsecond at the front door counts seven times. The
budget was 20 µs a request for sockets, HTTP and JSON.

## Choices

**No framework on `/db/`.** It is one hyper service that splits the path by hand. Management, the
lake's routes and the console go through axum, where convenience matters more.

**Flat structs, not tagged enums.** Hrana tags every union, down to each value, with a `type` field.
Serde handles such an enum by buffering the object as a tree and reading it again. Each union is
instead one struct with all its variants' fields as options. `libsql-hrana` was left aside because
it allocates for every value of a reply; ours are written from the engine's encoded rows into one
buffer. Neither alternative was built and timed.

**Large requests and replies leave the runtime's thread.** An edge runs on one thread, and 32 MiB of
JSON would stall every other database on it. Past 128 KiB, parsing and encoding use the blocking
pool. Replies are also produced only as fast as the client reads: a NULL is one byte in a row and
16 in JSON, so a reply at the 32 MiB limit could otherwise take half a gigabyte.

## Measured

`cargo run --release -p tidewater-gateway --example front_door` times the node's thread, kernel time
included, with 64 connections over loopback and 320,000 requests for each figure. It covers the
socket, HTTP, the token, JSON, the router and the hand-over to a stand-in home that returns one row
of 250 bytes. The machine was a shared 32-core Xeon with builds running; these are the lowest and
highest of six runs (three for batons).

| µs of CPU a request | Plain | TLS and a token |
| --- | --- | --- |
| HTTP, read | 12.6–16.2 | 15.6–20.1 |
| HTTP, write | 12.3–18.6 | 16.4–20.0 |
| HTTP, with a baton in and out | 13.1–18.4 | 17.2–19.8 |
| WebSocket, read | 12.0–15.3 | 14.3–19.0 |

`perf` on the plain HTTP part put 54% in the kernel (on loopback a send also runs the peer's TCP
input), 40% in our binary and 5% in libc. The largest function of ours took 2%; `memmove` was 3.5%
and JSON string escaping 1.4%.

So seven requests cost about 100 µs, nearly half the whole budget, and over half of that is TCP,
which no change to the parser touches. The first version was within its 20 µs, and it was not tuned.

A wrong guess: that a WebSocket would be much cheaper than HTTP. With one request in flight on each
connection it saves a microsecond or two at most, because the system calls are the same. It can only
win by pipelining, so its replies are flushed when there is nothing else to do, not one by one.

On a real node (a development build), one reply of 30 million NULLs, 481 MB of JSON, raised peak
memory from 121 MB to 211 MB. 16,384 idle connections took 28 KB each.

## Overload: a design that failed

The aim was that a node offered twice what it can take refuses the excess quickly, and keeps 90% of
its throughput. No fixed cap on requests in flight suits that. Thousands in flight are normal while
they wait for a far region or an election, and a hopeless queue when the CPU is the limit. So the
first design (until commit 43c5dd1 removed it) timed a trip through the runtime's queue for one
request in 128. After 32 trips in a row of 10 ms or more, the cap fell from 16,384 to 512.

It made overload much worse. `tidewater bench --url … --databases 2000 --rows 20 --seconds 8 --rate R`
against a one-region `dev` cluster, twice each, alternately. These were development builds on a
machine with a load average near 80, so only the comparison means anything:

| Offered writes/s, with six reads each | Served, with shedding | Served, without |
| --- | --- | --- |
| 4,000 | 836 and 2,708 | 2,991 and 3,305 |
| 12,000 | 990 and 411 | 3,772 and 2,564 |

The profile above had said why. A refusal has to be received and sent like an answer, and that is
most of what a small read costs. Each refusal also frees its connection for the next waiting request
at once, so the queue never shortens and the cap never rises again. If an answer costs A and a refusal
R, a node offered twice its capacity keeps at best (1 − 2R/A) / (1 − R/A) of it: 90% needs R under a
tenth of A, and TCP alone is more than that.

So a node that is short of CPU now refuses nothing. HTTP allows one request at a time on a
connection, so the excess waits in its clients' pools, where it costs the node nothing, and the
node's own queue is bounded by its connections. That keeps the throughput and gives up the quick
refusal: in the runs above, latency counted from when a request was due reached several seconds.
The fixed caps remain, for requests that pile up waiting.
