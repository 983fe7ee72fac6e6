# A busy database's move needed its room twice

- **Found by:** A model, by reading the code.
- **How it showed:** A database of 6 MB was copied to a target with 11 MB free, which then declined it as full.
- **Cause:** A part with records needs room, and the target counted all the database's pages for each part, though they had arrived already.
- **Fix:** A later part counts only the pages by which the database has grown.
- **Test:** `a_database_with_unconfirmed_records_needs_its_room_at_the_target_only_once`.
