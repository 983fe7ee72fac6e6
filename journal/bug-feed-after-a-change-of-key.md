# The feed keeps deleted rows after a change of key (open)

Found by the testers and the review of 0.3.0. Cases: `wrong_feed_keeps_deleted_rows_after_a_change_of_key`.

**Cause.** A delete carries only the key of its time.

**State.** No fix has been tried. Deletes with whole rows would mend only future ones. The rest needs a lookup in the
feed.
