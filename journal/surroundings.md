# Certificates, addresses, roles and idle clients

## The problem

A node read its certificates once, so clients were refused on the day when a renewed one's predecessor ran out. `init` refused
IPv6 addresses. Under a limit of 1,024 files, about 490 idle Postgres sessions took them all.

## Certificates

| Option | Why, or why not |
| --- | --- |
| Reload on SIGHUP | Whatever renews a mounted secret sends no signal |
| `inotify`, or the files' times | A watch ends with the folder that a swapped link led to, and times can be copied |
| **Compare the files' bytes every second, on a thread of its own** | Chosen. They are five small files |

A renewal is several writes, so the node sees states that nobody meant. It takes its own certificate only if its own `ca.pem` would
accept it at both ends of a connection. It keeps a `public.pem` that has vanished, since clients would refuse the node's own in its place.
Open connections are left alone, so removing an authority doesn't end them. The embedded store never shows `public.pem`: lake nodes
reach it by its host, and could not be told from other clients.

## Roles

The S3 library's search for keys ends at a fixed link-local address, which off AWS may be anybody. So `store.use_role` is off by
default. Only the keys come from the client that reads the environment, so a stray `AWS_ENDPOINT` can't move the lake. It has run
only against a mock of an instance's metadata service.

## Idle clients

Both client ports now draw on one count of files. Postgres sessions may hold two thirds of it, since they never time out, and edges
reach a lake node by HTTP. Looking at what an idle session holds showed two more things. It kept a buffer as large as its largest row. And
the library's `pg_catalog` decodes 1.2 MB of fixed tables for each session, and refers to the list that it is in, so it was never freed.

A WebSocket may have 1,024 replies waiting, and those under 32 KiB weren't counted. Counting every reply would take the budget's lock on
the main path. Replies pile up only while a send waits for the client, so only those are counted.
