# A migration that was generated again after a withdrawal was skipped

- **Found by:** an independent tester, which was a model
- **How it showed:** `schema publish` exited with 0, and left the file out.
- **Cause:** The withdrawn file was known only by its text.
- **Fix:** The catalog notes each version's file. The same text under another name is refused, since it may be a new try or only a rename. A
  comment in it makes it a new try.
- **Cost:** A table of the catalog, from cluster version 3, and a write for each version.
- **Left:** For a version with no noted name, the first release after the withdrawal only says which file it skips.
- **Tests:** `promise_migration_generated_again_after_a_withdrawal_is_skipped`.
