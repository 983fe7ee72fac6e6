# Three forms were accepted, and a part of each ignored

Found by the tester of clients. Each is now refused by name. Nothing is stored, so ask again.

| Case | How it showed | Cause |
| --- | --- | --- |
| `wrong_any_value_ignores_its_order_by` | `any_value(state ORDER BY id DESC)` gave the least state | `any_value` is computed as `min`, so that it is repeatable |
| `wrong_count_of_distinct_star_is_one` | `count(DISTINCT *)` was 1 | The star became the constant 1, and the `DISTINCT` stayed |
| `wrong_unit_after_a_cast_to_interval_is_taken_for_an_alias` | `'90'::interval minute` was 90 seconds | The parser ended the type at `interval`, and took the unit for an alias |
