# Connections between nodes

## Problem

Two of three requests are forwarded, and every write makes two appends and two acknowledgements.
The whole budget for a write and its six reads is about 220 µs of CPU, and one small TCP send on
loopback costs several of those. Callers must also know whether a failed call can have run: that
decides between `UNAVAILABLE` and `OUTCOME_UNKNOWN`.

## Options

These were weighed on paper, not measured.

| Option | For | Against |
| --- | --- | --- |
| gRPC or HTTP/2 | A library does it all | Headers and a stream for each call. "Not sent" is hard to tell from "unknown". No place to inject latency |
| One connection for each direction | No race when both dial | A reply can't carry the TCP acknowledgement of its request |
| One shared connection for each pair and lane | Raft messages, forwarded requests and replies for a peer leave in one send | Our own framing, about 100 lines |

We took the last. When both ends dial at once there are two connections for a while; each end
sends on one only, so order holds.

## Choices

- Messages are encoded straight into the connection's buffer. The writer is a task of its own, so
  on a single-threaded node it runs after every task that was ready, and sends their frames
  together. Batching grows with load, and no timer delays a lone message.
- A call waits for the connection to open before it is queued. So a refused or timed-out dial is
  "not sent", exactly.
- **A cut is silent.** The first idea was to close the sockets. That would tell both sides at once,
  which a real partition never does, and failover tests would pass too easily. Instead the reader
  stops reading. If the link heals within five seconds the held-back messages arrive late, as they
  would from TCP.
- **Signs of life are on demand.** With 200 peers, pinging all of them would be most of an idle
  node's work. A node owes a peer a sign of life only after hearing from it, and pings only while
  it has calls out. Silence is counted in our own ticks, so a node that was paused doesn't wake up
  and blame its peers.
- `dev` takes ports from below the kernel's range for outgoing connections. Otherwise a killed
  node's port can be given to some client before the node is started again.

## Clients' bytes and heartbeats

Forwarded calls shared Raft's connection, so that one system call carried both. One reply of 32 MiB then kept
heartbeats waiting for as long as it took to send: 2.7 s at 100 Mbit/s, which is an election.

A connection for all calls would have cost small ones a system call. Cutting large frames into pieces would still
have filled the kernel's buffer ahead of a heartbeat. A limit on one frame's size would have missed a pile of middling
ones. So at most 512 KiB of clients' frames may be queued on Raft's connection, and whatever doesn't fit takes another,
which has its own thread. The encoder stops at the limit, so a small frame is still encoded once.

A request that overflows is just called on the other connection. A reply goes there as a call of its own, and the
first call is ended only once that has been answered or has failed. So a caller always hears of a lost reply.
Having the caller fetch the reply would have cost a round trip more.
