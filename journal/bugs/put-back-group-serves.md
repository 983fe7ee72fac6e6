# A group on old disks served if the lake was silent, or had never had its last writes

**Found by** the review of 0.3.0.

**How it showed.** Ten seconds after its start it gave old rows, and acknowledged writes that were then lost:
`wrong_put_back_group_serves_without_lake` and `loss_put_back_former_home_takes_writes`. If the lost writes had never
reached the lake, nothing noticed at all: `wrong_put_back_group_unnoticed_after_outage`.

**Cause.** A timeout was taken for consent, and the lake's `head` was the only witness. A group also forgot its oldest
gap after 64 terms.

**Fix.** A group serves only while its leader is vouched for. That is a flag in memory, which passes between members
with Raft's appends and acknowledgements. A leader that lacks it asks every lake node. Each answers after a read of
`head`, or from memory. One objection stops the group, and a node vouches only by a snapshot as late as any that the
group or another has heard of. `tidewater cluster vouch` and a reseed vouch too. While the lake is late, leaders leave
their marks with the catalog every 2 s. An edge reads those as it starts, and a group waits 4 s at most for that.

**Data that it reached.** A group that is serving on old disks stops at its first shipment, as before, and is
reseeded.

**Cost.** A region that restarts whole while no lake node can read the store, or remembers it, needs the operator. The
catalog has a new table, `marks`, in its format 4.

**Test.** The three cases, `a_word_for_the_group_outlasts_a_rolling_restart_but_not_a_full_one`,
`a_region_that_restarts_without_the_lake_waits_for_an_operator`, and the simulation, which now keeps the lake away for
25 s.
