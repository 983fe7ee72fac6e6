# Slow readers hung every tenant's large replies

Found by the review of 0.3.0. Cases: `load/stop_slow_readers_hang_all_large_replies`.

**How it showed.** While 128 clients of four databases read slowly, no reply of over 128 KiB left the edge.

**Cause.** A thread that encodes waits for its client, there are 128, and a turn had no end.

**Fix.** A reply that has waited 2 s takes the turn of one that has lasted as long and is waiting for its client. That
reply breaks off, as one does when its memory is needed. Each database's share is now found by its name, where a hash
could make two share one.

**Data.** Nothing stored changes.

**Cost.** A slow client may lose its reply while 128 large ones are under way.

**Tests.** The case.
