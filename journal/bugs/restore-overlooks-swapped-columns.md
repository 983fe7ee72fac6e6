# A restore saw nothing amiss after a rebuild swapped two columns

- **Found by:** an independent tester, which was a model.
- **How it showed:** Clients read names as phones, and restores with and without that release said that there was nothing to put back.
- **Cause:** Publishing takes such a copy for two renames, so no stored row changes.
- **Fix:** A release whose rebuild exchanges columns' names is reported as overwriting that table. Leaving it out is refused, with the mend: a release that renames them back,
  which repairs every database. Moving the values instead would show them swapped to older clients, who read them rightly.
- **Wrong guess:** That the release's effects list the copy. It is skipped, so they are empty.
- **Test:** `wrong_restore_says_all_is_as_it_was_after_a_rebuild_swapped_columns`.
