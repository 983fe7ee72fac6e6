# Two sums of a WITH query got one name

Found by the tester of the connectors' fixes. Cases: `stop_with_query_of_two_sums_cannot_be_selected_beside_a_sum`.

**How it showed.** Over the Postgres protocol, `t.*` of such a query failed beside another `sum`.

**Cause.** Each function was given PostgreSQL's name for it as an alias, even if another column had that name.

**Fix.** A name that repeats is given to neither, as nothing can refer to it.

**Test.** The case.
