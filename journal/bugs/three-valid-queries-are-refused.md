# Valid queries across databases were refused

The first three were found by comparing generated queries with PostgreSQL, and the last by the tester of clients. None gave a wrong answer, and nothing is stored.

| Case | Cause | Fix |
| --- | --- | --- |
| `stop_list_cannot_begin_with_a_subquery` | The parser took the whole list for a subquery in brackets | `grammar.rs` looks at what follows those brackets |
| `stop_with_query_cannot_hide_another_of_its_name` | DataFusion keeps one list of `WITH` queries for all levels | `with_queries.rs` renames the inner one |
| `stop_subquery_in_from_hides_an_outer_table_from_itself` | `namesakes.rs` let a subquery in `FROM` see its own alias | The alias is set aside while the subquery is visited |
| `stop_trim_needs_its_letters_before_from` | The parser needs an expression before `FROM` | `grammar.rs` reads that form itself |

The renaming of `WITH` queries made a wrong answer, found by the tester of the fixes of SQL across databases (`wrong_recursive_with_reads_an_outer_query_for_a_later_one`).
In a recursive list a name can mean a later query, which DataFusion doesn't see, so it read an outer query or a table of that name. Such a name is now refused.
