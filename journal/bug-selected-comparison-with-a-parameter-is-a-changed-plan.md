# Selected comparison with a parameter is a changed plan (open)

Found by the tester of the fixes of clients and SQL. Case: `stop_selected_comparison_with_a_parameter_is_a_changed_plan`, which CI
does not run yet.

**How it shows.** With asyncpg or pg8000, selecting a comparison of a mixed value with a parameter fails unless it has an alias.

**Cause.** The typing of parameters (`4d5d37a`) rewrites the item, and so its name.

**Tried.** Nothing yet.
