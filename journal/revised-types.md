# Converting a column once

## The problem

In 0.5.0 a retyped column reached each operator as it was written, and the operator had to convert it. Testers of that release found six that didn't: sorts, groups,
`max`, arithmetic between numbers, quoted booleans, and anything behind a view with a `UNION`. Each gave a wrong answer and no error.

## Where the conversion goes

| Option | Verdict |
| --- | --- |
| Mend each operator | The next one that forgets is wrong in silence again |
| Convert in the binder, at each mention of the column | DataFusion resolves `*`, `USING` and sort keys without asking the binder |
| Convert in the scan, as for a column that was never retyped | Chosen. The guard for misfits, `fits` and `as_written` then work unchanged |

A result must still show `'007'` for a bare column. The first idea was to wrap such a column in `as_written` and let that function's twins do the work. But where no twin
arrives, as under a `ROLLUP`, it would have given the converted value in the written type. So `declared/bare.rs` goes down from each of the result's columns, and replaces one
only if it reaches the scan.

The price is that an old `'free'` in a column that is now an `INTEGER` refuses a comparison, as any misfit does. It used to count as greater than every number.

## Earlier snapshots

A snapshot must keep its answers, so `head` records the one that finalized cluster version 5, and those before it keep the old code. `mixed/lacking.rs` refuses the kinds of
operation that this code got wrong, going by the plan and by the classes that a column has held.

Planning old snapshots by the new rules, and refusing each value whose conversion could matter, was dropped: it would have refused `cost = 7` on `'007'`, which was right.

1,800 random queries were asked of 0.5.0, and again at the same snapshot after the update. Half of the columns were retyped. No answer changed. Of the 1,188 that 0.5.0 had answered,
255 were refused. 178 of those had been right for that data, since a plan can't tell that two spellings of one time never meet. Comparisons of a view's retyped numbers were let through after that run.

Three fixes are not held to this, since the old answer was no answer of the query's: the row that a view made up for an erased database, digits that a client lost, and a wide
numeric parameter that was read as an integer.

## The arms of a view

SQLite tells the type of only one arm of a `UNION`. Parsing views ourselves would have meant a second resolver of names. Instead `computed/arms.rs` shows SQLite variants of the view in which
each arm in turn is the last. The first version used `BEGIN` and a rollback between variants, inside a scratch database that already has an open transaction, and so found no arms at all.

A `DECIMAL(12,2)` beside a formula had three candidates. The column's own type refuses a sound `amount / 8`. A plain `numeric` shows the noise of every running total. So it is a `numeric`
whose values are rounded to cents where they fit cents.

## A change of unit

| Option | Verdict |
| --- | --- |
| Refuse the release | Releases of 0.5.0 have changed units already, and a mistaken unit could never be corrected |
| The writer's unit alone | The manual of 0.5.0 has a pragma correct older rows, which would have gone back to 1970. A client that updates another column also becomes the row's writer |
| The writer's unit, and a misfit where that lands at the start of 1970 and another of the column's units doesn't | The first fix. A tester showed that it misses the other direction: an older client's edit of a name moved a birth in 1975 to 7382 |
| The writer's unit, and a misfit where that gives a strange time and another of the column's units a likely one | Chosen. Where the writer's unit gives no time at all, the other counts |

Between two possible readings, a number's size only causes a refusal, except after a release that states a unit and leaves the rows alone. The manual describes that as a correction.
The first fix knew such a release by its lacking the word `UPDATE`, and `ON UPDATE CASCADE` fooled it. It now goes by the statements that write and name the column.

## The comparison with PostgreSQL

`promise_random_queries_agree_with_postgresql` makes queries over retyped columns, a changed unit, views with unions, subqueries and misfits. Seeds 101 to 108 gave 20,800 queries and no
wrong answer: 18,494 had PostgreSQL's rows, 2,007 were refused for a misfit, 184 failed in both for a subquery's rows, and PostgreSQL refused 107. We refused 5 others with a clear error,
and answered 3 in which PostgreSQL ran a subquery with several rows and we did not need it. No query that filtered its misfits out was refused for one.
