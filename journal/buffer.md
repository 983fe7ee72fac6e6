# The buffer

## The problem

Every member must keep each record until the lake has it, through outages of many minutes, without
pinning the shared log. One stuck shard must not hold up the rest, a move must find one database's
records quickly, and the largest users must be refused first.

## Lanes

| | "Confirmed" in the log | One stuck shard |
| --- | --- | --- |
| One queue for each group | One number | Blocks everything |
| One queue for each database | A watermark for each database written, thousands a second | Fine |
| **One queue for each shard** | Eight numbers | Fine |

Records are numbered within a lane, the same on every member. Shipping is go-back-N: any failure
sends the lane back to its first record that wasn't taken, and the lake's rule drops the duplicates.
Records that arrive with a move are appended, unless the queue has them already.

## Spooling is checkpointing

A separate spooler, driven by age, was planned. But a checkpoint has to write out whatever is
unconfirmed anyway before the log can go, and it comes whenever memory grows or two minutes pass. So
there is only that. It spools last, and while the lake is healthy finds nothing left to write.

Spool files were first going to be in lane order. A move would then read every file that has one
record of its database: after a long outage, nearly the whole spool, for each database. So within a
file records are grouped by database and carry their numbers, and shipping sorts them back.

## A fair share

A fixed quota for each database is either too small for one busy database or no limit for many. The
rule comes from packet buffers in switches: a database may hold up to eight times the room that is
left. Alone it gets 8/9 of the buffer, two get 8/17 each, and some room always remains for a
database that has used little. The last sixteenth is the reserve.

A follower can't refuse what its leader sends, so one that is short of buffer or disk tells its
leader once a second, and the leader applies the same rule to that figure.

The reserve was at first for whoever came, and the fault run found reads refused with `BUFFER_FULL`:
moves had filled it with the records that they brought, and a read needed an upgrade. Moves now count
their records and get half of it. An upgrade that a request waits for is not held to the cap at all,
since no reserve is large enough for every migration, and reads must go on.

## A full disk

Free space alone misleads, as a checkpoint can write far more than was logged: 100,000 creations
are one template and a list of names. So the growth that is still to be written counts as used.

If something else fills the disk, the log's write finds no room. That loses nothing, unlike a failed
sync, so the log waits and tries again instead of stopping the node. A ballast file to delete in an
emergency was the other option, but it works only once.

## Complete up to a time

Every record takes the time of its Raft entry, and those rise strictly. So any entry says "nothing
more at or before this", and an idle group logs an empty one each second. A large commit gets the
time of its last, small entry. With a time fixed when it ran, history could have been called
complete past it while its chunks were still being logged.
