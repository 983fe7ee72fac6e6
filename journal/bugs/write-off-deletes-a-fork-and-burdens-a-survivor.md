# A write-off deleted a fork unasked, reused LSNs, and burdened a lost group's last member

- **Found by:** a tester of 0.5.0, which was a model.
- **How it showed:** With `--recover-to` and no `--yes`, it deleted a fork that had just been acknowledged. A name's next database started
  below the LSNs that it had had. A lost group's living member never got leave to stop, and `status` failed for good once it had restarted.
- **Cause:** A database of which the lake had only a part was ended with no check of consent. The bound on a lost database's LSNs went by
  its age, though reseeds skip further. Stopping and `status` counted written-off groups like any other.
- **Fix:** Such a fork counts as one that can't be rebuilt, so it needs `--yes`. A write-off and a reseed tell the catalog how far the lake
  saw each ended database come. A living node owes a written-off group nothing.
- **Cost and limits:** Queries across databases wait until the operator has agreed to delete the fork.
- **Tests:** `promise_write_off_deletes_an_acknowledged_fork_without_consent`,
  `promise_reused_name_starts_below_lsns_that_it_had_after_two_reseeds`,
  `stop_last_member_of_a_written_off_group_may_never_stop_and_fails_status`.
