# A request that ran twice took 90 s against its 60

**Found by** the review of 0.3.0. **Case:** `promise_request_runs_twice_past_its_limit`.

**Cause.** A slow request is first tried as a read. If it then turns out to write, it runs again under the lock, and got a fresh
clock for that. A statement could also wait 20 s for memory past its deadline.

**Fix.** The time counts from the request's first run on another thread. A wait for memory ends at the deadline.

**Cost.** A request whose write follows over 30 s of reads is now stopped. Put the write first, or send it by itself.

**Test.** The case takes 90 s, so `a_request_that_runs_again_has_only_the_rest_of_its_time` in the edge's scenarios stands in.

**Across leaders.** A request that was sent on to the next leader got a fresh clock too. It now carries the time that its earlier attempts took.
A leader that steps down ends its running statements at once, since one that ran to its end there left too little time for the next leader.
That counts towards its 60 s, and towards the 30 s of its statement if it has only one. So a statement of 20 s whose leader changes after 15 s is
now stopped. Making the old leader finish it was not taken, since a handover would then wait 30 s for any client.
