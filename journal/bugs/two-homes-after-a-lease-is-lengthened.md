# Two homes served after a lease was lengthened

- **Found by:** Independent testers, which were models.
- **How it showed:** A write-off waited for the old length.
- **Cause:** The lake granted any length and kept no note.
- **Fix:** A grant first notes its length in the store, and a write-off reads that. Also, `--switched-off` covers only the groups that its call adds, if it adds any. That part was found by reading.
- **Cost and limits:** One listing for each grant. A store that is put back forgets the note until the next grant.
- **Tests:** `loss_two_homes_after_a_lease_is_lengthened_without_the_catalog`.
