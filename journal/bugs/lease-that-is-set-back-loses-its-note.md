# A lease that was shortened and set back lost its note

- **Found by:** A model, by reading the code.
- **How it showed:** A lake node that stalled before deleting the note of the old length deleted it after that length was granted again. A write-off would have waited for the short one.
- **Cause:** A note of one length always had the same name.
- **Fix:** A grant that finds another length also notes its own under a random name, before it asks the edge. No earlier delete has that name.
- **Cost and limits:** One more put for each change of `lease`.
- **Tests:** `a_lease_that_is_shortened_and_set_back_keeps_its_note_from_a_late_delete`.
