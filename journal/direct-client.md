# The npm package on the direct protocol

**The problem.** HTTP/2, JSON and the tasks behind them were about a third of what a request cost an edge. The [direct protocol](../docs/direct-protocol.md) removes them, but only
for clients that speak it, and apps must not have to change.

## What the package does

`createFetch` keeps its interface, and sends Hrana's JSON in `POST` frames. `createClient` is `@libsql/client`'s own client with only `execute` and `batch` replaced. We
weighed writing a whole client, which would have needed no other package. But transactions, scripts, the conversion of odd values and every error message would then exist twice. As it is, anything
that is not plain goes to the stock code, such as a string with half a surrogate pair, which `Buffer.from` would have changed in silence. A test compares both clients' results and errors.

A retry may reach an edge that lacks the protocol, under the same key. So a `RUN` can also be spelled as the pipeline that it stands for, and its reply read in either form.

Node 20 has no WebSocket client, and the package has no dependencies, so it has one of 130 lines.

## Balancers

Over HTTP/2 a balancer picks an edge for each request, and answers pings itself. A WebSocket is tied to one edge, which answers the pings. So silence now shows a stalled edge behind a
balancer too, but a retry on the same connection would reach the same edge. The package therefore dials again when such a connection is silent or fails a request. Some proxies hang up on an upgrade. A
dial that fails after it has connected is followed by one for HTTP, and the protocol is tried again after a gap that doubles from 1 s to 5 minutes.

## An upload that looked like silence

Node reads nothing from an HTTP/2 session while one of its writes is unfinished, and it wrote a burst of 15 MB at once. On a link of 8 Mbit/s the replies lay unread, the edge seemed silent, and all
was sent again. We first wrote eight bodies at a time, in pieces of 64 KiB. That still sent 20 MB, since the kernel took megabytes at once and then held the next write for over a second.
So uploads now wait for a ping's answer after each window of bytes, which doubles while the answers are prompt.

## Repeats

| Option | Outcome |
| --- | --- |
| Fail a request when the budget is empty, as gRPC does | A failover repeats every request in flight at once, and none may fail |
| Have it wait, and give a unit back when a repeat is answered | Chosen. A failover uses up nothing, and failing repeats are held to a fifth of the answers |
| Keep a silent first try open beside the second | Not built. The first is cancelled after 0.7 s, which costs a healthy but slow edge one repeat under the same key |

What these gain under overload has not been measured.
