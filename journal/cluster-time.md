# One time for the cluster

**Problem.** Clocks were compared only within a group. So a read at a time could have a later write and lack an earlier one, a
region whose clocks were fast for a moment dated its writes ahead until that time came, and a lake node could do the same to
`now()`. Each had a case, and each had been left open because a fix would change the protocol.

**Design.** The cluster's time is the median of the clocks of the catalog's voters. Every node asks each of them once a
second, and keeps an interval for each against its own steady clock. Answers are intersected, so one quick round trip in
either direction is enough, and intervals widen by 50 ppm meanwhile, and by [what NTP slews](bugs/ntp-slews-the-steady-clock.md). `model/src/clock.rs` is the state, which the simulation runs.
An edge's core and a lake node see only the corrected time, so nothing behind them had to change, and `head` needed no second time.

| Question | Chosen | Passed over, on paper |
| --- | --- | --- |
| What a wide interval does | It only clamps | Waiting it out adds 60 to 200 ms to every write. Taking its middle misdates a node whose own clock is right, if the two directions differ |
| Which replies are held | All of a group's, while its last entry's time has yet to pass | Only those of the databases written, which costs a lookup for each read to spare a rare wait |
| When a measurement expires | Never | After a time. A region with fast clocks would then jump ahead as soon as it was cut off, and that can't be taken back |
| Whether one region's voters can take the rest far ahead | Not beyond 10 s, if another voter disagrees | The plain median. In a cluster of two regions, one holds two voters, and its wrong clocks would have reached the other, which they couldn't before |
| When a node first measures | Before it opens its folder, for up to a second or so | In the background. A leader's first entry would fix a wrong time for good |

**What it costs.** On one loaded machine, with a test build and one client writing 3,000 rows in turn, 8 replies were held in
one run and none in another. The median write took 1.15 and 1.60 ms, and 1.21 ms on 0.3.1 in a run between them, which the noise
doesn't tell apart. A reply that is held may wait a millisecond longer than it must, which is the timer's step.
`tidewater_replies_held_for_time_total` counts them. Each node sends each voter one small call a second, and asks the catalog
for its voters every 10 s.

**What is left.** A clock error that is smaller than the round trip to the voters can't be told from a slow direction, so it can
still swap two databases' writes (`wrong_read_at_a_time_reorders_writes_within_the_uncertainty`). If most voters' clocks are wrong
together, so is the cluster's time. A machine that wakes from suspension dates its commits too early until its next measurement.

**A false alarm.** About one seed in 2,000 said that a commit was dated 1.4 s outside its request and reply. The check waited until the lake had
passed the time of the reply, and then took the database's last record for the write's. But a fast clock with a wide interval dated that write
89 ms after its reply, where 120 ms is allowed. The group had just closed a time between the two, so the lake rightly passed the reply without
the write, and the check measured the write before it. It now waits for the record that the reply names, with the same limits.
