# A large commit never crossed a slow link to the lake

**Found by** the review of 0.3.0.

**How it showed.** A commit of 80 MB was sent for ever over a link of 4 MB/s, and blocked its queue:
`stop_large_commit_never_crosses_a_slow_link`.

**Cause.** A shipment had 15 s from when it was queued, whatever its size.

**Fix.** Its time starts again whenever more of it, or of what is ahead of it, has been sent.

**Data that it reached.** Such a commit is still in its buffer, and now arrives.

**Cost.** A lake node that lives and never answers is given up on after 30 s, not 15.

**Test.** The case.
