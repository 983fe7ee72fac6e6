# An unfinished reseed gave a written-off region a lease

- **Found by:** A model, by reading the code.
- **How it showed:** With the store put back to before a write-off, and the reseed broken off, the old home acknowledged a write. That repeated on 0.4.0.
- **Cause:** The lake grants leases again as soon as it has resumed, but a reseed restores its fences last.
- **Fix:** After each reseed, a lake node reads the catalog's write-offs once, and adds them to every lease. While the reseed is unfinished, it grants none without them.
- **Cost and limits:** While the catalog is away, a restarted node of a reseeded lake takes a second longer for each lease.
- **Tests:** The case `loss_unfinished_reseed_gives_a_written_off_region_a_lease`. It rests on timing, so CI does not run it.
