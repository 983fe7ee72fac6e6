# A new group held back the lake while it shipped every version

Found by the tester of the core. Case: `promise_new_group_holds_back_the_lake_for_its_versions`. With 3,000 versions, queries at
the present waited 48 s.

**Cause.** A group calls no time complete until the lake has confirmed its versions. The fix for releases in an outage made it send 32
for each receipt, and a new group logs them all.

**Fix.** A receipt for versions names each app's newest version whose time lies in complete history. No shipment can change
those, so the group skips them. It may not skip all that the lake has, since the lake keeps the earliest time at which any group
logged a version.

**Cost.** Receipts changed, which the raised protocol covers. No stored data is affected.

**Test.** `a_group_does_not_ship_the_versions_that_the_lake_has_long_had`, as the case takes minutes.
