# A checkpoint stored the zeros of a failed read

**Found by:** a tester of 0.5.0, a model.

**How it showed:** Each member of a group failed its reads for some seconds, one after the other, and no byte on any disk changed.
Afterwards quiet databases were unreadable on all three, and `status` advised deleting them.

**Cause:** A failed read gives zeros, so that checksums fail and a repair follows. But four paths wrote what they had read, and let the original go:
folding a block, moving a common image, mending a block, and laying a copy's pages over those that are held. The second checked nothing, so it
asked for no repair. Converting the files of 0.1.0 and 0.2.0 did the same.

**Fix:** A writer now knows whether a read failed. If so, and a page is left unsound, the block keeps its image and links where they are, and
the change goes in one more link (`packs/unreadable.rs`). Its pack stays until the block has been read whole or lent. A common image is checked
before it moves. The conversion stops with an error, and the next start goes on.

**Tried on paper and dropped:** Failing the checkpoint until the read works is ten lines. But one block that stays unreadable, and that no peer can lend,
would then stop every write of the edge, and even deleting its database would not free it. Storing the zeros after some minutes only makes the loss rarer.

**A wrong guess:** We took a link to be always possible. A block that shrinks was always folded, since its dropped pages would otherwise show again. So readers now
hide the pages past a block's end. A chain also counts its links in one byte, so the links after an unreadable one are merged among themselves.

**Cost:** Moving a common image now checks its pages, once for each database that shares it. An unreadable block keeps its pack, and an unreadable link all later packs of
links, until it is repaired. An erasure waits for that too. No format changed.

**What is left:** A member that *starts* while it can't read its checkpoint gives up its replica and takes a copy. That is safe unless all three do so at once.
Wrong bytes that come with no error are taken for lasting damage, as the kernel would give the same bytes again.

**Tests:** `stop_passing_read_errors_on_one_member_at_a_time_destroy_quiet_databases`, five in `packs/tests.rs` that force the timing, and the simulation's seeds from
4,000,000,000, which catch the planted bug `store-a-failed-read`.
