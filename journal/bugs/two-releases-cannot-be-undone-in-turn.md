# Two releases couldn't be undone in turn

**Found by** an independent tester, which was a model.

**How it showed.** After a failed fix was undone, undoing the release that it was to fix left every cell as "written since".

**Cause.** A cell that had once changed could never count as untouched again.

**Fix.** It does if no client has changed it, and a restore has taken back what later releases did. A row that a later release deleted and
a restore brought back as it was counts as the same row.

**Cost.** An undo keeps a few dozen bytes for each later change of a table, to sort them.

**Test.** `stop_two_releases_cannot_be_undone_in_turn` and `releases_are_undone_in_turn_but_for_what_a_client_wrote`.

**What its tester found.** A row which the later release deleted was left if a client had written another of its cells. `replaced` compared the row
that came back only with what the earlier release left. It now also compares it with the row as it was when it was deleted, less any added
columns (`stop_releases_undone_in_turn_leave_a_row_whose_other_cell_was_written`).
