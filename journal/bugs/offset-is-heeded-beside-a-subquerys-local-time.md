# A quoted time was taken to UTC beside a local time from a subquery

Found by a tester of the fixes for 0.5.0, a model.

**How it showed.** `began = '2027-01-05T11:00:00+02:00'` found no row, if a subquery had computed `began` with `AT TIME ZONE`.

**Cause.** The binder sees only a column's name and type, and took every timestamp that comes from rows to be in UTC.

**Fix.** If a statement names a zone, its plan is searched for the columns that hold local times (`dialect/local_times.rs`), and it is bound again with those.
Where one name stands for both kinds, as in a union of them, a quoted time with an offset is refused, and the message names both casts.

**Dropped.** A mark in the field's metadata, as other roles have, would be lost in `max`, `CASE` and every function.

**Cost.** Such a statement is bound twice.

**Tests.** `wrong_quoted_offset_is_shifted_beside_a_subquerys_local_time`, and `a_local_time_stays_one_on_its_way_through_a_query`.
