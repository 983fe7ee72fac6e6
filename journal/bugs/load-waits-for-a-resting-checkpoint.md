# A load waited for a checkpoint that was waiting for the load

Found by the benchmark of this round's fixes: `tidewater bench --databases 30000 --rate 8000` took 52 s to load its data, where it had taken 11.

**Cause.** [Large writes wait](loads-and-releases-outgrow-edge-memory.md) while 448 MiB of log is not in a checkpoint. A checkpoint
begins at about 256 MiB, and paces itself to end after 192 MiB more, or after 40 s. One that began a little late needed more writes than
were let in, so it rested for most of those 40 s, beside an idle disk. Writers were refused after 20 s. A follower that had caught up
also held them for 3 s more, until its last report had aged. The wait for the lake was not to blame.

**Fix.** A checkpoint runs at full speed while writers wait for it. A follower says when it has caught up. The bound on memory is the same.

On a debug build and a busy machine, one run each, 20,000 databases loaded in 16 s, against 28 s before.

**Cost.** None. No stored data is affected.

**Test.** `a_load_does_not_wait_for_a_checkpoint_that_takes_its_pace_from_the_load`, in the edge's scenarios.
