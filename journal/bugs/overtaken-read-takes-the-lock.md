# A slow read that a checkpoint overtook held up writers

Found by reading the code. It has no case.

**Cause.** A snapshot fails once a checkpoint has replaced a page that it has yet to read. The read then ran again under the
write lock, so that its pages would hold still, also for a read-only token.

**Fix.** The second try pins its file: it remembers where each block lies, and no pack that existed then is deleted until it
ends (`edge/src/packs/pin.rs`). Pinning every slow read would copy the whole index of a large database each time.

**Cost.** A group's garbage stays on the disk for up to a minute longer. No stored data is affected.

**Tests.** `a_slow_read_that_a_checkpoint_overtook_runs_again_and_still_holds_up_nobody`, and
`a_pinned_reader_keeps_its_pages_through_checkpoints_and_cleaning`.
