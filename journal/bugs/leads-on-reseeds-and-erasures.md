# Three leads on reseeds and erasures

Independent testers, which were models, left these with no case.

**An undo after a store's reseed brings back a row whose key was used in the lost stretch. Reproduced, and open.** A release deletes a row.
A client inserts another under its key and deletes that, and the store loses both writes. The reseed finds no row that differs, so the undo
puts the first row back, where it would otherwise leave and list it. It overwrites no row. Neither the home nor the lake can tell this from two
writes to any other key, by what the reseed compares. Leaving and listing every deleted row across a reseed was built, and passed the case. It was thrown away, since with
the two writes on another key it left the row too. So no release's deletes could be undone in any database that had lost a write, just when a store has been restored.
It also missed a cell that was changed and changed back. The undo now says in a note that it crossed a reseed, which is no fix.
`wrong_undo_after_a_stores_reseed_brings_back_a_row_whose_key_was_used` is expected to fail.

**A replay's clock may differ from the home's, as `find_last_write` stops at a recovery's gap. Ruled out.** The record that skips the gap
counts as a write, so the search ends there, and the recovery gives the new home the same time.
`wrong_replay_after_a_recovery_has_another_clock_than_the_home` holds through two recoveries, on 0.4.0 too.

**Nobody has searched the lake's packed values after an erasure. Ruled out.** A purge writes a packed file with a new list of words.
`a_packed_file_loses_its_values_and_its_words` finds a value in such a file before the erasure, and nowhere after it.
