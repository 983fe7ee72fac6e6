# Moving databases

## The problem

20,000 homes a minute is 333 a second, at 60 to 200 ms a round trip, so many must share each trip.
A 2 GB database must converge while it is written to, either leader may die at any step, and any
message may come again much later.

## Getting pages to a majority

| | Bytes written at each member | Catch |
| --- | --- | --- |
| Stream files to each of the three members | Once | `Adopt` can commit on a member that lacks the files, so moves need their own quorum, catch-up and clean-up |
| **Put them in the target's log** | Compressed in the log, then in the file | Shares the log with live writes |

Through the log, an answered part is on a majority, a lagging member gets it like anything else, and
the target's new leader has all that the old one had. Parcels are logged in chunks, with only a few
uncommitted at once, so live writes don't queue behind them.

## Rounds instead of sequence numbers

Pages go in rounds, as in the live migration of virtual machines: everything, then what changed
meanwhile, until that fits one parcel. Numbering the parts would need go-back-N at the target. But
within a round no page is sent twice, so order doesn't matter, and the target need only ignore parts
of an earlier round. The same stamp, which starts with the source's term, fences a deposed leader's
parts. Pages are read without any snapshot: one that changes during a round is sent again anyway.

The set of changed pages lives only in the leader's memory. If it dies after the seal, its successor
sends the whole database again, and that one pause does grow with size.

## Batches

A batch that moves in step waits for its largest database. Instead each database has its own state,
and one link for each target packs whatever is ready into parcels. A typical database is paused for
one local commit and one round trip, whatever else is moving.

## Records

Unconfirmed records go with the rounds, so that a long outage of the lake doesn't lengthen the
pause. The target puts them straight into its own buffer, before any `Adopt`. They are committed,
so shipping them is right even if the move then fails, and there is no staging area to checkpoint.

## Two kinds of no

Before the seal a target just declines, and logs nothing, so the same epoch can be offered again.
After the seal its refusal is logged for ever, and the source resumes in the next epoch. A part says
which case it is. A target may also drop the pages of a source that has gone quiet. Each later part
names the file that took the earlier ones, so it can't be adopted on top of nothing.

## Measured

`cargo run --release -p tidewater-edge --example disturbances -- BINARY move 2048`, one run on a
heavily loaded shared machine, in memory-backed storage, with the throttle then at 96 MB a second: a
2 GB database taking up to 500 writes a second (32 clients, closed loop) moved between regions in
24.8 s. The longest wait of any write was 601 ms.

In the first evacuations the databases that stayed saw their p99 rise from 11 to 134 ms. The throttle
gave out a tenth of a second's bytes at once, in 1 MB parcels that the target had to cut into chunks
and join again. Parcels now fit one entry, the throttle is topped up every 3 ms, and its rate is
64 MB a second for each group.

That was not enough. `tidewater bench --databases 15000 --rate 1000 --seconds 5 --evacuate`, with all
nine edges on the same loaded machine, moved 5,000 homes at 22,982 a minute and 128 MB a second. The
longest wait of a moving database was 481 ms. But the others' p99 still rose from 5.6 to 102 ms, and
to 40 ms in a smaller run, against a goal of twice the usual. Each byte of a parcel is still copied
about six times on the target leader's serving thread, on its way into the log and to the followers.
[Evacuation](evacuation.md#sparing-the-databases-that-stay) goes on from here.

## When one end is written off

The first write-off deleted every database whose last record in the lake was a seal for the lost
group. Its source still had every page, and stayed sealed for ever, which also held up that group's
own evacuation. Going through the steps:

| The lost group is | Step | Who has everything that the lake does | Outcome |
| --- | --- | --- | --- |
| Target | Before the seal | The source | The move fails, as for any silent target |
| Target | Sealed, and the lake ends at the seal | The source | Given back |
| Target | Sealed, and the lake has the adoption | Nobody, in general | The source lets go; deleted |
| Target | Released | Nobody | Deleted |
| Source | Before the last part | Nobody. The target ships the records that it got, and drops the pages | Deleted |
| Source | Adopted | The target | The hint is corrected |

Letting the source simply resume in the next epoch is wrong if the "dead" region was only cut off:
both ends would ship the record after the seal, and then interleave two histories. So the lake
decides, by taking the source's adoption or having the target's already, and the source is told
afterwards. That adoption skips an epoch, and ingest now refuses a record whose epoch falls, so the
target's later writes can't follow it. The lost group may also have been the only home to hear of a
delete or of revoked tokens. The catalog has both, and they are applied before the source serves.
