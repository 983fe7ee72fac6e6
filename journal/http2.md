# Many requests on a connection

**Problem.** The kernel's part of a lone HTTP/1.1 exchange is 10 µs or more, and about 2 µs when eight share a connection. The manual's path
also went through HAProxy, which cost over half as much as the edges.

## What was measured

The example `front_door` runs the gateway before a stand-in for a home, with TLS, a token, a statement of 550 bytes and 64 requests in flight.
Over HTTP/2 those are on eight connections. These are medians and ranges of five alternating runs, on a machine with three times as much
work as cores, so small differences mean nothing.

| Front door | µs of CPU a request |
| --- | --- |
| HTTP/1.1, before | 25.7 (20.0 to 26.9) |
| HTTP/2 with the `h2` library, and one write for a turn's replies | 21.1 (18.3 to 23.0) |
| That, with the token sent once on a connection | 18.3 (17.3 to 20.4) |
| That, with no search of each statement for `BEGIN`, `SAVEPOINT` and `foreign_keys` | 15.2 to 18.9, in three builds that the profile can't tell apart. The search was 6% of the profile |
| HTTP/1.1, without that search | 22.4 (19.9 to 24.7) |
| A throwaway framing of our own (`4507a371`, on the branch `own-framing`) | 10.6 (10.3 to 11.3) |

Node and `h2` never put `authorization` in HTTP/2's table of headers, so every request carried the token, Huffman-coded. Hence `Tidewater-Authorization`.
Two things gained nothing: letting other tasks run once more before the write, and keeping `Tidewater-Position` out of that table.

## Why HTTP/2, though our own framing is quicker

The framing wins by 5 to 8 µs, which is a tenth of what a whole request should cost. But the kernel's part is the same 2 µs for both,
so the difference is the library's state for each stream and its header maps, and our code around it. The throwaway has no flow control, no
calling off, no large replies and no graceful stop, and no balancer speaks it. So the way to those microseconds is a leaner HTTP/2 on the
edge, which needs no change in any client. That would be a parser of our own before the token check, and has not been built.

Of the rest of the profile, hashing the token takes 4%, reading JSON 4% and writing it 3%. Encoding a call for a leader on the same node, and decoding
its reply, take 5%. The hash stays, since it keeps tokens out of the node's memory.

## What went wrong

- **Offering HTTP/2 to everyone broke stock clients.** Node 26's `fetch` took it. While it sent a body of 33 MB it reset every other stream, as its
  sessions may hold only 10 MB. It offers HTTP/2 second, so an edge now gives HTTP/2 only to a client that offers it first.
- **HAProxy 2.6 put WebSockets on its HTTP/2 connections,** and they failed with 502. They have a backend of their own.

## The balancer's cold start

With two threads, 3,000 clients connected at once and sent 15,000 requests. HAProxy's checks timed out behind its own handshakes.

| Configuration | Requests that failed, in each start |
| --- | --- |
| Before | 13,085 to 15,000 |
| HTTP/2 to the edges, and 1 s for a check to connect | 9,301 to 15,000 |
| That, with 500 handshakes a second at most, which would also throttle a large machine | 0 and 3,096 |
| In its place, unchecked edges when all checks fail | 118 to 2,921 |
| That, with 5 s to connect | 83 to 288 |
| That, with one new client for a thread in each round | None in seven starts |

The checks still fail during such a storm. No setting that was tried kept them in time on a starved machine.

## The package

Each reply names the leader, so the package needs no lookup, and a stale hint costs one forwarded request. The manual's earlier module gave up on a
try after 5 s, and so ran slow requests twice. The package pings instead, and gives up only on an edge that is silent. Behind a balancer, which
answers pings itself, it keeps the 5 s. It reads each request's body to tell whether a key can cover it, which is what lets it carry
interactive transactions.

**Cost.** An HTTP/2 connection may hold 64 KiB of replies that the node's memory doesn't count, besides its buffers. An edge balances its threads
by moving connections, and now has few.
