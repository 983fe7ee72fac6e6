# The feed missed what a stage or a formula changed

- **Found by:** an independent tester, which was a model.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A consumer kept a withdrawn formula's values | Only released versions were compared | A bound is refused if a database has since taken a staged formula, or if one that was staged there has been withdrawn | `wrong_feed_keeps_a_withdrawn_stages_formula` |
| A feed by `_lsn` missed the end of a stage | Only a constant `_time` was checked | One database's constant LSN counts as its record's time. Any other may be in any stage | `wrong_feed_by_lsn_misses_the_end_of_a_stage` |
| A feed by `_lsn` still kept a withdrawn formula | Its consumer had loaded in the stage, but its last record was older | With no constant moment beside it, an LSN is refused for any formula withdrawn since | `wrong_feed_by_lsn_keeps_a_withdrawn_stages_formula` |
| A feed got `BAD_REQUEST` for good | A new formula failed on an older change | It gets `PAST_RETENTION`, at which a consumer loads again | `stop_feed_is_stuck_on_a_value_that_was_mended_before_a_formula` |

`promise_feed_goes_on_once_it_has_loaded_again_around_a_stage` checks what must still be answered.

**Cost.** A replay by `_lsn` over several databases, or by a time that is no constant, needs a constant bound from after the stage of each
column that it reads. While a formula is staged, a feed of its column lists the staged databases twice more.

**Not chosen.** NULL for the failed formula. SQLite computes all of a row's formulas at once, so sound columns would have been NULL too.

**A list of LSNs.** `_lsn IN (SELECT * FROM generate_series(...))` passed the end of a stage with neither its updates nor a refusal, since any equality counted as
a look-up. Now only one with a constant does. So a join with a list of records needs a constant bound too (`wrong_feed_by_a_list_of_lsns_misses_the_end_of_a_stage`).
