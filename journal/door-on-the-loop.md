# The front door on an edge's loop

## The problem

Of a request's 303 µs, about 100 went to the gateway, the router, HTTP/2, JSON and tokio's tasks. Once an edge's core ran on [one loop](loops.md),
every request that came through tokio also crossed between threads twice. So the loop had to read requests itself, and the checks on tokens, limits
and keys could not be written twice.

## Choices

**Plain functions, and two callers.** A request's steps are `open`, `read`, `check`, `prepare` and `finish`, in `gateway/src/database/http.rs`.
A task calls them with waits between, and the loop calls them in a row. Polling the async function on the loop with a dummy waker would have been
less work. But each of its timers would have needed the runtime, and nothing would have shown where it waits. That was not built.

**The loop makes one try.** Anything but a reply goes to the router in a task, as an attempt that is already out. Starting such a request again from
its bytes would have saved a copy of each request. But its token might have expired meanwhile, or admission might refuse it. The client would then
hear "not applied" of a write that had been sent. So the request is cloned, and the router settles the first try before it reports anything.

**No signature is checked on the loop.** A token's first use goes to a task, since an unknown key makes the node read its folder. A slot keeps its
token's grant with the node's count of withdrawals. A later request compares that count and the expiry, and hashes nothing.

**WebSocket frames through `tungstenite`'s header codec only.** Its whole socket owns the stream and copies each message.

**One short way.** The tokio version of plain HTTP/1.1 is deleted, so a lake node serves it with hyper. What that costs a lake node was not measured.

**Time limits without timers.** A sweep looks at all connections once a second, and every 50 ms while the node stops.

## Measured

These are single runs on a machine that was building other code, with a load average of 50 to 100 on 32 cores. The servers had cores of their own, but
the host was taking time from them. So the differences mean more than the figures. The build also had the new loop, links and page reads.

The real app, with 1,000 databases and 2,000 writes a second, in 20 shuffled turns of 500 ms for each row. No answer was wrong.

    tidewater bench --seed 7 --cores 12 --databases 1000 --rate 2000 --seconds 10 --no-lake-audit \
        --variant OLD,stock --variant stock --variant http2 --variant fetch --variant direct

| Build and client | µs a request | Against the first | Of that, on the edges' tokio threads | Read median, ms |
| --- | --- | --- | --- | --- |
| 0.4.1, HTTP/1.1 to any edge | 271 | | | 16.6 |
| HTTP/1.1 on the loop, to any edge | 231 | -14.7% ± 2.5 | 7 | 10.0 |
| HTTP/2 on tokio, to the leader | 380 | +40.0% ± 3.2 | 177 | 4.0 |
| Direct `POST`, to the leader | 229 | -15.4% ± 2.4 | 3 | 5.4 |
| Direct `RUN`, to the leader | 218 | -19.7% ± 1.9 | 3 | 3.9 |

The last three rows share one build, and so give each change by itself. Taking the door from HTTP/2 on tokio to frames on the loop saves 150 µs,
or 40%. Statements' slots and binary rows save another 12 µs, or 5%, and a quarter of the generator's CPU. The HTTP/1.1 row has no such twin, so its
gain is that of all the changes together.

Plain traffic, in one region with 3,000 databases at 4,000 writes a second, in two alternating runs of 8 s:

| | µs a request | Read median, ms | Write p99, ms |
| --- | --- | --- | --- |
| 0.4.1 | 87, 80 | 2.8, 307 | 15, 2,146 |
| The loop | 97, 90 | 1.3, 1.0 | 377, 713 |

**The target of twice 0.4.1's writes per core for stock clients is missed.** The app gains a sixth, and plain traffic costs an eighth more at this
rate. The highest rates were not measured. A likely cause is that 0.4.1 gathered requests on a beat, while the loop answers each as it comes. That
would also explain the lower medians, but it was not tested.

A profile of the loops under stock clients, taken while they were behind, shows where their time went. Functions are counted by their own crate.

| Part | Share |
| --- | --- |
| Engine and SQLite | 21% |
| Kernel | 18% |
| The edge and Raft | 14% |
| libc, mostly `memmove` | 12% |
| The allocator | 5% |
| Hrana's JSON | 4.6% |
| TLS | 3.4% |
| The gateway, with HTTP | 2.6% |
| The net | 2.4% |
| Tokens and the router | 0.9% |
| Generic code of no one crate | 17% |

No part of the door stood out, so JSON was left as it is.

## HTTP/2

On tokio, each request had a task and crossed between threads twice.

| Option | Outcome |
| --- | --- |
| Hand calls and replies over in typed batches | Not built. Tokio's threads would still wake twice for each turn of the loop |
| A second HTTP/2 server, as a state machine on the loop | Not built. Lake nodes have no loop, so its limits and its way of parting would exist twice |
| **The loop polls the same future that a lake node runs in a task** | Built. Its socket is the wire's two buffers. `h2`'s streams can be used from any thread, so a request that is not plain still gets a task |

The real app, with 1,000 databases and 2,000 writes a second, in 16 shuffled turns of 500 ms for each row. The servers had six cores, and the machine a load of over 100.

| Build and client | µs a request | Against the first | Of that, on the edges' tokio threads | Read median, ms |
| --- | --- | --- | --- | --- |
| 0.4.1, HTTP/2 | 271 | | | 10.2 |
| HTTP/2 on tokio | 279 | +3.0% ± 3.3 | 109 | 5.9 |
| **HTTP/2 on the loop** | 227 | -16.2% ± 2.7 | 2 | 5.8 |
| Direct `POST` | 219 | -19.2% ± 2.5 | 2 | 3.1 |
| 0.4.1, HTTP/1.1 to any edge | 256 | -5.6% ± 4.3 | | 11.5 |
| HTTP/1.1 on the loop, to any edge | 229 | -15.4% ± 2.6 | 4 | 5.1 |

The second row's build also lacks a few other changes of that day. On this busy machine tokio's batches were larger, so its row is not the 30% worse that a quiet one showed.
The loops do more themselves, 69 µs each against 51, so a region of such clients may top out sooner. A request whose body comes in a later read than its headers still gets a task.

A forwarded HTTP/1.1 request costs only 10 µs more than a direct one. So a fixed layout for forwarded calls could not bring stock clients near twice 0.4.1, and was not built.

## What went wrong

**Large replies were counted twice.** The engine counts large rows as memory that comes back by itself, and other requests wait for such memory.
The old way freed it by encoding the reply for the caller, even on the same node. On the loop a slow client kept it. The test of unread replies
showed this. Rows of over 1 MiB are now copied on a worker.

**A limit on a connection's bytes shut out a transaction.** 300 large writes that waited for a lock filled its 16 MiB, so the holder's `COMMIT` was
not read. Admission counts those bytes anyway, and so the limit now holds only until a connection has had a good token. The limit of 1,024
requests can still do the same to a client that doesn't keep under it.

## What to try next

- Let a turn wait briefly for more HTTP/1.1 requests when the loop is nearly full, and measure plain traffic at its highest rate.
- Have `Outcome` give the call back, which would save the clone.
- All direct connections count their slots under one name. Hundreds of app servers with full slots could take much of the memory for requests.
