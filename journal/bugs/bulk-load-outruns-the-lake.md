# A bulk load outruns the lake

Found by the testers and the review of 0.3.0, and by the promise check, which saw a lag of 74 s. Cases:
`promise_lag_during_bulk_load`, `promise_one_loader_outruns_an_idle_lake`, `promise_backlog_of_one_database_outlasts_30_s`.

**Causes.** Edges admitted writes by the buffer's cap alone, which is minutes of a busy lake's work. And a queue had at most
16 MiB on its way, so one database's records reached even an idle lake at about 15 MB a second.

**Fix.** A leader measures how fast the lake takes each queue, and admits 8 s of that, plus a floor for the group
(`edge/src/leader/shipper/backlog.rs`). Rows count as well as bytes. Past that, half of what the lake takes is spare for small writers, so
the backlog shrinks and they hardly wait. Other commits wait in order, after they have run, so their size is known and
no work is done twice. Upgrades and creates wait in the same list, and the catalog never does.

A lake node whose store works now refuses a late shipment with `NOT_YET`, so an edge can tell a busy lake from an absent one. The
bound is lifted after 2 s of other failures, or for a queue of which nothing was taken for 30 s. A queue's window grows while receipts
are prompt, by up to 96 MiB for the whole node.

A tester of the fix found that a read which needed a small upgrade waited for the lake, and that requests behind a waiting commit were refused
before a stall of the store was known. Such upgrades now have an allowance of their own, and those requests wait longer than the commit does.

**Options that lost.** The backlog's age tells too late. A decaying sum of what was confirmed never shrinks a round that is
already too long, since each round earns the next its own size. A fixed reserve for small writers would stop them all after an
outage, as their records are the last to be confirmed. The first version did stall them for a round at that moment. Letting all small
writes through for 5 s then broke P8 on a very slow lake, so they get a fixed 16 MiB instead.

**Cost.** A loader runs at the lake's speed, and needs a few seconds to reach it. Small writes stall for a second or so
if they leap from nothing to over 20,000 a second in one group. A read that needs a large upgrade waits with it. No stored data is affected.

**A starved lake.** On about a seventh of a core, shared with queries, the lake took 6 to 10 s for a commit and the promise check saw
48 s. The floor was fixed, so each round was as large as the last. And a queue of which nothing was taken for 30 s was let go, which let a loader fill the buffer. Now a round of
over 8 s, with the floor in use, cuts the floor to half of the group's credit, and each prompt round doubles it. While the lake says that it is
busy, large writes stay held for two minutes. Small ones are let go as before. `p8_holds_once_a_lake_has_proved_too_slow_for_the_floor` shows both.

The tester of that fix found that it also shrank the floor over a store that was only slow to answer, and so refused writes
(`stop_slow_store_shrinks_the_floor_until_writes_are_refused`). Now, if half the backlog takes three quarters of the time or more, the floor
comes back. `p9_a_lake_whose_rounds_are_long_at_any_size_gets_its_floor_back` takes 29 writes, and took 4. Learning that costs a few rounds: in two runs
of the case, 341 and 442 of 665 writes were taken, and two were refused in the first. A fixed floor took 388 to 463, and the first fix about 220.
On a simulated lake whose every round takes 10 s, each shipment times out, and a queue crawls at one record in 40 s. A real one does so only [when its rounds pass 14 s](long-rounds-confirm-nothing.md).

**Still open: the writes before the lake has proved slow.** `p8_holds_on_a_lake_too_slow_for_the_floor` is expected to fail. Until its first
answer, a starved lake looks like one that is about to answer, and like one whose store has just hung. An edge that acknowledges a second transaction
in that time breaks P8 on a lake that takes 20 s for each. One that doesn't makes every burst of writes wait for a round of the lake, and stops
its writers at the start of every outage, with an empty buffer, against P9. Even that would hold for one group only: with two groups it takes a
turn that is shared between regions. Starting from a small floor would pass the test at that price after each election, and would fail again for a lake that
is starved later, so it was not built.

**Tests.** The cases rest on timing. `edge/tests/scenarios/backlog.rs` has each of them, against a lake of a set speed on a simulated clock.
