# A group could still wait on its copies after a reseed

**Found by** the tester of the operator's tools, three times at a load average near 100, and not in 96 more runs. Folders and the store were put back, and the reseed succeeded. One group then served nothing, and `status` said that it had started on copies.

**Cause.** The leader vouched for the group at its next upkeep after the `Rejoin`, up to 100 ms later. If it handed over in between, nobody did.

**Fix.** It vouches as it applies the `Rejoin`, which is before any handover. In case a leader dies just then, the reseed also waits until the group no longer rests on copies, and otherwise says to run it again.

**Test.** `r6_a_reseed_vouches_for_a_group_whose_lead_passes_on_just_then`, in the edge's scenarios, which hands over at each point between two upkeeps.
