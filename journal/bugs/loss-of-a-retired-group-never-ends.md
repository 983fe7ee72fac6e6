# A region that was lost during a reseed left all later times lost

- **Found by:** the tester of the operator's tools.
- **How it showed:** After the write-off, every query across databases at any later time got `PAST_RETENTION`.
- **Cause:** A group's lost time ends as it rejoins, which a retired group never does.
- **Fix:** Any commit ends the open loss of a group that is retired.
- **Data that it reached:** Times are answered again from the first commit of this release.
- **Cost:** None.
- **Test:** `lake`: `the_loss_of_a_group_that_is_retired_before_its_reseed_has_an_end`, in place of the tester's script, which rests on timing.
