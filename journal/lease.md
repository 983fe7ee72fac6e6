# A lease for a home

**Problem.** A region that was written off while it was only cut off went on acknowledging writes, beside its databases'
new homes (`loss_written_off_group_acknowledges_writes`). From inside, that looks like any other outage, so only time can
tell the two apart. A lease had been rejected because it would stop a region during an outage of the store. With two
grantors it doesn't: the catalog renews while the lake is away, and the lake while the catalog is.

**Design.** A lease counts from the start of a read of `head` or of the catalog, and travels only with the fences that
this read found. Any node may therefore pass one on, and a node that is cut off with the region can add nothing to it.
Leases are kept in memory, by `CLOCK_BOOTTIME`, which unlike the steady clock counts a suspension. `model/src/lease.rs` is the state, which the simulation runs, and
`tidewater/src/leases.rs` carries it.

| Question | Chosen | Passed over, on paper |
| --- | --- | --- |
| Who holds a lease | Each edge. A group serves under any of its voters' | Each group: a new group or member would wait for a grant. An edge that takes a peer's expiry as its own: a lease could then come from anywhere, and a write-off could bound none |
| How a write-off knows that a region has long been silent | A note, in the store and in the catalog, that an edge has been granted nothing since some time. A grant first clears it | A bound that is written before each grant. Renewals would then be writes, which a full buffer or a full store refuses, and which change a catalog that was put back before anyone has judged it. With notes, a healthy cluster writes nothing, and a missing note only lengthens the wait |
| Which length a write-off waits for | The longest that the catalog has noted for those edges, or its own node's | Its own node's alone: shortening `lease` on the lake nodes would then skip the wait |
| Where a long wait is spent | In the command. The call waits for 45 s at most | In the call: it could delete databases an hour after its caller had gone |

**What it costs.** A region that reaches neither the lake nor the catalog stops after an hour, and so does every region if
both are down for that long. A write-off waits up to an hour unless it has `--switched-off`. Each edge makes two reads of the
catalog a minute, and asks each lake node once, which looks up one object and reads `head`. A request costs a few lookups in small maps.

**What is left.** A lease from `cluster vouch` is recorded nowhere that a write-off can see, since the region is cut off. A
pause that a hypervisor hides from its guest isn't counted. An edge that still runs 0.3.1 has no lease.

**Who may vouch.** An admin's token whose revocation a cut-off edge had missed could renew its lease for ever
(`leak_revoked_admin_vouches_for_a_region_that_is_cut_off`). So a lease now takes a proof: the region and the time, signed with a token key within 5 minutes.

| Option | Verdict |
| --- | --- |
| Ask for a newer token | The revoked one can make one there |
| Ask for a fresh token with no maker | One that was signed with `--keys` a minute ago can have been revoked since |
| Take the call only from the node's own machine | A proxy on that machine would pass for the operator |
| **A signature that no node ever makes** | Chosen. Whoever has the keys can sign any token anyway |

It locks out an operator who has only a token, and can reach no node's keys. Without a proof the call still ends the wait of restarted groups, which
then get their leases from the catalog. The edges are told which kind of call it is. To check their leases first would miss one that fell overdue in between.
