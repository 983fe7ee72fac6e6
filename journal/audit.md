# The audit trail

## The problem

Nothing recorded who had read a customer's past or restored it. An entry must be durable before the
rows leave, yet a read of the past works without the catalog, and shouldn't pay a round trip to it.

| Where entries go | Against |
| --- | --- |
| The nodes' logs alone | Can't be queried, and are not synced |
| An object for each batch, in the store | Tokens are made on edges, also while the store is cut off. Finding one database's entries means reading them all |
| Straight to the catalog | Adds a write across regions to each read of the past, and stops those reads with the catalog |
| **A synced file on the node, then the catalog** | An entry is on one disk for a moment. A listing must first ask every node to hand over |

These were weighed by reasoning, and only the last was built. Requests at a home record nothing.

## Where calls are recorded

At the door, by route, and not in each handler, so the list of what is recorded fits on one screen. It
keeps the small fields of a call and its reply, whatever they are, except the token and SQL. A change
is recorded twice: as unknown before it starts, then with its outcome. With only the second, a crash
just after a restore would leave no trace of it.

## What it can't hold

The catalog is one database, and two million workspaces that renew a token each week would fill it. So
it keeps a fixed number of each action, which stops reads and tokens from pushing out restores, and
every entry is also a log line. Keeping the whole trail in the lake is the next step.
