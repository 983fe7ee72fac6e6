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
