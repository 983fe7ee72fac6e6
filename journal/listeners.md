# Streams of changes

An app could only poll. The lake's feed needs a token for every customer, and costs a query for each table: one poll of the real
app's 128 tables took 5.1 s and 4.0 s of CPU, and found nothing. The figures here are from a busy machine.

## One database

A follower is a cursor that takes only the next LSN. Everything else is a hint that saves it from asking, so a lost message, a new
leader, a move and a full inbox all end the same way: it reads by LSN, from the home's buffer or else from the lake. The buffer has
only committed records, and the lake has all that the buffer has let go, so nothing new is stored.

| How a node hears of commits | Why not |
| --- | --- |
| One waiting call for each database | The router looks at each call every 100 ms, so 20,000 idle databases would cost 200,000 timers a second |
| The leader pushes one-way messages | It needs its own heartbeats, its own search for the leader, and flow control |
| **One waiting call for each node and group** | Chosen. From another region, a record may wait one more round trip for the next call |

The first two were only reasoned about. A watch at the leader holds an LSN for each database and no records. Its calls are
numbered, since the router sends a call again if its reply is lost. The simulation shows the gap that follows without that.

With 20,000 listeners at one edge, on as many databases, and 1,000 writes a second (`tidewater bench --listeners 20000`, three runs):

| Figure | Without listeners | With them |
| --- | --- | --- |
| Cores of three idle edges | 0.070, 0.058, 0.066 | 0.074, 0.069, 0.077 |
| CPU for a write to a database with no listener, µs | 1,083, 878, 892 | 973, 1,016, 940 |
| The same, with a listener | | 1,188, 1,220, 1,093 |

The second row's differences are noise. Such a write costs one look-up in a hash table for each node that watches its group.

A listener takes 21 KB over HTTP/2 with ten on a connection, and 42 KB on an HTTP/1.1 connection of its own. The limit on connections
was 16,384, and had to double.

**Slow listeners.** At first 1,000 listeners that read nothing took 3 GB of the kernel's socket buffers, and writes of 1 MB took about 350 ms
while those filled. With `TCP_NOTSENT_LOWAT` on streams' connections, that is under 60 MB and about 20 ms. Each still holds about 160 KB of
the edge's own memory, until its connection is closed after 60 s.

**What failed.** An event for 12,000 listeners to one database raised another database's median write from 1.9 ms to 4.1 ms. Letting
only 32 pieces wait for the serving thread at once gave 1.4 to 2.7 ms. But the threads then woke each other so often that an event took 60% more
CPU, and with 10,000 listeners the events' p99 rose from 155 ms to 2.3 s. It was taken out.

**Names.** A URL with no version gets each record's own, and not the newest. An event then depends on its record alone, and is the
same from the home, from the lake and after any release.

**Reseeds.** Every reseed and recovery gives an epoch that outranks. So the first record after a cursor shows whether there has been one
since, without a search of the log. That holds only if no lost LSN is given out again. A write-off used to go on from the lake's last,
so a listener that had heard later records resumed among new ones. Now it skips LSNs, as a reseed does.

**Own tables.** A record names them only if it changes them, and the home knows only the present. So a follower asks at its first
such row, and looks through the buffer for changes since its cursor. It needs the lake only if that doesn't tell.

**Browsers.** An `EventSource` can't send a header, gives up at any status but 200, and resumes only from an id that it has seen. Hence
the token in the URL, the 200 for failures that may pass, and the id that opens a stream from the present.

## An app

Fresh files and layers hold many tables, and a scan for each table opened each of them again. `Lake::gather` reads each once, and passes over a
table's runs by the manifest. Files are in order of key, so their rows are then sorted by snapshot, database, LSN and sequence, in
runs of 16 MiB on disk. An event is written as it is read, so a transaction of any size takes the same memory.

On 500 databases of the real app, the empty poll above took 10 ms. All of their history was 277 MB of events, and took 3.0 s, or 6.3 s after
compaction. The lake nodes' peak memory rose by under 10 MB beyond what they already held.

A merged run covers many snapshots, and each window of up to 1 GiB of changes reads all of it. So catching up on old history in a
large lake reads runs more than once. That was not measured.
