# Going round a cut link, a stalled log and slow name servers

## Problem

With one link cut between two edges, each stayed ready, since every group still had a majority. But each failed every
request for a database that the other led. `stop_one_cut_link_fails_requests_at_ready_edges` shows it.

## Options

None but the last was built, so they have no numbers.

| Option | Why not |
| --- | --- |
| Fail `/ready` on one of the two | A region of three loses a third of its front doors for one link, and clients with no balancer gain nothing |
| Move every group's lead to the third edge | That edge then does all the work, and edges that are no members still can't reach some leaders |
| A member forwards the call again | A call has a lease, which its sender renews on the connection, and a witness, which is the sender's own term. Both would have to be passed on faithfully by a second node, on the path that decides whether a write that was given up can still land |
| **A member passes the connection's bytes on** | Chosen |

The caller greets a third node and asks to be put through. It then does TLS and the greeting with the leader inside that
stream. So leases, witnesses and the caller's identity are untouched, and nothing above `net` knows of the detour.

A search for a leader asks for a detour when a member names a leader that didn't answer. Followers go on naming a leader
that is dead, so the first idea, to switch at once, would have had each failover's search wait up to a second on a tunnel
that never opens. Calls therefore switch only when the leader has greeted the caller through the tunnel.

Raft takes no detour. The member that is cut off falls behind, and catches up when the link heals. Calls that were on the
direct link when it went silent wait for it to be closed, which takes 5 s.

## The log

Serving threads wrote log lines themselves, so a reader that stalled froze the node once the pipe's 64 KiB were full. One
thread now writes them, behind `tracing-appender`'s bounded queue, and lines past the bound are dropped and counted. The
audit trail doesn't rest on the log. A panic's report goes through the same queue, because the writer holds the lock on
standard error while it waits.

## Names

A dial had 3 s with the lookup included, and the resolver asks a second name server only after 5 s. Now a lookup outlives
its dial, dials share it, and its answer is remembered for when the next is slow. A host's addresses are tried 250 ms
apart. The store's client uses the same lookups.
