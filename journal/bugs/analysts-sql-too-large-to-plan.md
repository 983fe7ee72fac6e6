# A short query overflowed a lake node's stack, filled its memory, or planned on without its client

Found by the review of 0.3.0. Cases: `crashes/stop_analysts_nesting_overflows_lake`,
`crashes/stop_planning_fills_memory`, `crashes/stop_lake_plans_on_without_client`.

**How it showed.** 1,990 `UNION`s or a chain of `INTERVAL`s ended both lake nodes. Thirty small `WITH` steps took 62 GB.
A join of 3,000 tables held a thread long after its client had left.

**Cause.** Only the text's operators were counted. The parser limits its depth only in expressions and queries, and
backtracks. Planning copies `WITH` queries, aliases and operands, and a filter that moves down a projection doubles at
each step. The optimizers never wait, so nothing could end them.

**Fix.** Tokens are checked for nesting, and both parsers count their steps (`meter.rs`, `loose.rs`). `expansion.rs`
measures the statement as it will be written out, and `growth.rs` the plan between its steps. A condition that would
grow stays above its projection, and nested `coalesce`s become one. Planning has a thread apart, and each rule first
asks whether the plan is still wanted (`interrupt.rs`).

**Not taken.** Balancing a chain of `UNION`s would change its columns' types, which are settled from the left.

**Failed attempts.** Counting a `WITH` query where it is defined too refused plain chains of 60 steps. A limit on
keywords in a row refused long conditions on columns such as `name`. Neither caught `CASE`s nested in calls, whose
types take twice as long to find with each level: the binder now limits those. The tester of the fix found that guarding a
`FILTER` copies its subqueries, so the plan is measured after that step too.

**Data.** Nothing stored was wrong.

**Cost.** New limits: 64 tables in a `FROM`, 500 levels, 2,000 tables and 100,000 repeated expressions. Each query
changes threads twice more.

**Tests.** The first case, and `tests/sql/limits.rs` in place of the two that fill memory or rest on timing.
