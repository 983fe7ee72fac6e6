# A database could never leave a withdrawn version

- **Found by:** an independent tester, which was a model
- **How it showed:** The release renamed a status, in the rows and in their `CHECK`. The rows broke the returning rule, and the withdrawn one refused
  each mend.
- **Cause:** Every write to such a database had to pass the withdrawn version's rules.
- **Fix:** For its older clients, each `CHECK` that goes also passes if those that return to its columns do. Dropping it altogether would have let in
  values that neither version allows. The tester's lead on retirements held too: `--retire-before N` also retires a withdrawn N, which the guard for
  stuck databases didn't know.
- **Cost:** Until such a database leaves that version, `PRAGMA integrity_check` under it lists the rows that have been mended.
- **Left:** `--undo-upgrade` still goes by the withdrawn `CHECK`, and lists those rows as left. A mend frees the database.
- **Tests:** `stop_database_can_never_leave_a_withdrawn_version`, `rows_can_be_mended_to_fit_a_check_that_returns` and
  `stop_retirement_strands_a_database_on_a_withdrawn_version`.
- **What that missed:** If the release also retired the version before it, no older client was left. A second tester found that. The stored version's own
  lens then passes either `CHECK`: `stop_database_cannot_leave_a_withdrawn_version_that_retired_the_last`.
