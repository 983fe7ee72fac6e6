# Three valid queries across databases are refused (open)

Found by comparing generated queries with PostgreSQL. Each is an error, and none gives a wrong answer. No fix has been tried.

| Case, expected to fail | Cause |
| --- | --- |
| `stop_list_cannot_begin_with_a_subquery` | The parser takes the whole list for a subquery in brackets |
| `stop_with_query_cannot_hide_another_of_its_name` | DataFusion keeps one list of `WITH` queries for all levels |
| `stop_subquery_in_from_hides_an_outer_table_from_itself` | `dialect/syntax/namesakes.rs` lets a subquery in `FROM` see its own alias |
