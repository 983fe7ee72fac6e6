# In an outage, moves took a buffer to twice its cap

**Found by** the check of the promises, seed 30106: P9, "us-east-1 used 44.7 MiB of its 24.0 MiB". The record was lost.

**How it showed again.** Four runs of the phase `buffers` with that seed held, with a peak of 27.9 MiB. Then by hand: fill the 24 MiB buffers
of us-east and eu-west in an outage, and evacuate eu-west to the spanning ap-south. us-east-2 reached 44.7 MiB, the same figure.

**Cause.** A move's target asked only whether its leader had room. Writes also go by the followers' reports. In an ordinary group
all members hold the same, but a spanning group's followers have their own region's groups too. Neither of the suspected commits, on dead
parts and on chunked items, is involved. Reading found two more ways past the cap:

- Records that a full target turned away counted as buffered until their parcel was applied (25.5 MiB in the same experiment).
- A sealed database's records were taken whatever their size. They are many after a large commit just before the seal, or if an upgrade's
  parts kept them back.

**Fix.** A parcel claims its room on every member (`Room::claim_for_move`), and counts only if it is taken. If a sealed database brings a
parcel's worth of records and there is no room, the leader logs a `Discard` first, so the existing rule refuses it and its source resumes.
No entry is applied differently, and no format changed.

**Data that it reached.** None was lost. A buffer that is over its cap empties when the lake is back.

**Cost.** A database with unconfirmed records stays where it is while any member of its target has a full buffer or disk. So an evacuation
in a long outage may wait where it used to overfill an edge.

**Writes passed the cap too.** After that fix the experiment stayed at 22.3 MiB, but the check still saw 30.1 MiB, and 26.5 MiB in a shorter run. Only members of the spanning
group in other regions come near that. They reported their room once a second, and a leader whose own buffer was half empty went by the stale figure. A scenario with
no move reached 1.23 times the cap that way. They now report at each upkeep, ten times a second, while they are short. The scenario stays under its cap. But a follower counts a record
only once it is applied, so what is written in that time and about two round trips can still pass the last sixteenth of a small buffer, as the manual says. The shorter run, on a
loaded machine, still reached 26.2 MiB, which shows no gain. Taking each write off the reported figure was not built: it bounds only one leader of several, and
would refuse writes for 3 s after a shortage had ended.

**Tests.** In the edge's scenarios: `p9_quick_writes_to_a_spanning_group_overfill_no_follower`, `p9_a_move_into_a_spanning_group_overfills_no_follower`,
`p9_records_that_a_full_target_turns_away_take_none_of_its_buffer` and `p9_a_large_commit_just_before_the_seal_overfills_no_target`.
