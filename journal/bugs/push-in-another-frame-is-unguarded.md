# A push in another frame dropped a failed change

**Found by** independent testers of 0.4.0, which were models.

**How it showed.** A push that opened with a plain `BEGIN` committed its cursor though a change had failed.

**Cause.** Only one exact frame was guarded.

**Fix.** Any other HTTP request that updates or replaces a cursor is refused. A plain insert, as in a dump, and a delete
still pass.

**Cost.** One search of each statement's text.

**Test.** `loss_push_in_another_frame_drops_a_failed_change`. It compares every value in the table of cursors, so the mark
that a client has asked for its cursor is kept in the trail's key.
