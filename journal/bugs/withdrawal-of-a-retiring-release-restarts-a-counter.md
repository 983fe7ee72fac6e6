# Withdrawing a release that retired a version restarted a counter

- **Found by:** an independent tester, which was a model
- **How it showed:** A release took `AUTOINCREMENT` from a table and retired every version that had it. After its withdrawal, an id was
  given twice.
- **Cause:** The counter goes with the last live version that declares it, and a withdrawal looked only for lost columns.
- **Fix:** Such a withdrawal is refused before anything changes, as for a lost column.
- **Not chosen:** Keeping the counter after its last version has retired would give ids that no live version's schema explains.
- **Cost:** Such a version can't be staged either. Stage it without the retirement, and retire in the next.
- **Test:** `wrong_withdrawal_of_a_retiring_release_restarts_a_counter`.
