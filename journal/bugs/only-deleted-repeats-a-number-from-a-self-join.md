# `--only-deleted` gave a row the number of a living one

**Found by** an independent tester, which was a model.

**How it showed.** A release numbered each stop after the one that it follows. A deleted stop and its successor had followed the same one, so both got 3.

**Wrong guess.** That the release's record had missed the self-join. It had not.

**Cause.** The check ran the release on the living and the deleted rows together, and asked whether any got other values. None did, since the two
would have shared the number at the home too.

**Fix.** The release is also run on each such table's deleted rows alone. If they get other values so, they owe them to the living, and the
restore asks for `--with-release`.

**What the fix broke.** Its tester found that the second run could fail because other tables needed the living rows, which counted as a
difference (`stop_only_deleted_is_refused_after_two_plain_lookups`). A failure now counts only if a statement joins the table with itself.

**Cost.** It now also asks after a harmless self-join, such as one that copies a parent's name.

**Test.** `wrong_only_deleted_repeats_a_number_from_a_self_join`.
