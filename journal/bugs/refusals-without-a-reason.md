# Two refusals gave no reason that a user could act on

Found by the testers of the fixes. Nothing stored was wrong.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A series with the step `'1 month -1 day'`, or any argument that fails, was refused with a dump of the expression | DataFusion drops an error from computing a constant | The argument is computed again for its error (`sql/series.rs`) | `stop_series_with_a_bad_argument_gets_a_debug_dump` |
| The bare name of a `USING` column in a `LATERAL` subquery got "No field named" | That subquery is planned before the shared columns are known | The error says to name the table | `stop_shared_name_under_lateral_is_refused_with_no_advice` |
