# A withdrawal ended a pause that held something else

- **Found by:** an independent tester, which was a model
- **How it showed:** With a region down, `--withdraw` freed an earlier backfill there. It did so too for a database that was listed as
  failed and then mended. It also applied the lock and the retirement that the pause had held.
- **Cause:** The guard took a silent group to have no databases, and a failed database to stay failed. The withdrawal copied its version's
  lock and retirement, and had no rollout.
- **Fix:** The withdrawal is published with the pause, unless every group answers and has no database that is held, and the version retires
  none. A paused lock is dropped.
- **Cost:** Such a pause must be ended with `--to 100%` before the next release. An edge of 0.4.0 would misread a paused withdrawal, so
  until cluster version 3 one that may hold a backfill is refused, and a retirement applies.
- **Not chosen:** Taking the retirement back. A replay asks whether older versions are live, so the withdrawn migration could then fail in
  the past.
- **Tests:** `promise_pause_outlasts_the_withdrawal_of_a_later_version`, `promise_withdrawal_applies_no_lock_or_retirement_that_was_paused`
  and `loss_withdrawal_beside_a_silent_region_frees_a_paused_backfill`.
