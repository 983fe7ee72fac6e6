# A parameter with no type found other rows in each form of comparison

- **Found by:** the tester of the fixes of clients and SQL, and for the last two forms the tester of clients.
- **How it showed, and the cases:**

  | Form | Case |
  | --- | --- |
  | `max(zip) = $1` missed old numbers after a retype to text | `wrong_bound_text_misses_old_numbers_of_a_column_retyped_to_text` |
  | `max(cost) > $1` missed old text after a retype to a number | `wrong_untyped_parameter_misses_old_values_of_a_retyped_column` |
  | `done = $1` found nothing once the query named a column that was retyped to text | `wrong_selecting_a_retyped_column_untypes_other_parameters` |
  | Nothing was typed in `DECLARE` | `wrong_untyped_parameter_in_a_declared_cursor_finds_nothing` |
  | `CASE x WHEN $1`, `x = ANY($1)` and `$1 IN (x, y)` found no mixed number | `wrong_untyped_list_finds_nothing_beside_a_mixed_value` |
  | A selected comparison lost the name that had been described | `stop_selected_comparison_with_a_parameter_is_a_changed_plan` |
  | `x BETWEEN column AND $1` ignored its bound | `wrong_untyped_number_stays_text_beside_a_mixed_value_and_a_column` |
  | Nothing was typed beside a bound series or `unnest` | `wrong_bound_series_or_unnest_untypes_the_other_parameters` |

- **Cause:** [The earlier fix](parameter-has-no-type.md) chose between number and text before planning: once for each parameter,
  and by rewriting some forms of the statement's text with `typeof`. Only a plan shows how a value is compared, and `typeof` gives the class
  that it was written in.
- **Fix:** The statement isn't rewritten. The parameter's literal carries its spelling to `mixed/untyped.rs`, which every comparison passes.
  There it is a number beside a value that is compared as one, and text beside any other. If the other side can be either, each row's key
  chooses. Where it stands in for a mixed value that is then compared, sorted or grouped, as in `coalesce(m, $1) > 5`, nothing says which it
  is, and the query is refused with `42P18`.
- **Not taken:** Refusing every such parameter beside a mixed value. node-postgres can bind in no other way, and `json_extract` is always mixed.
- **Data that it reached:** None is stored. Ask again.
- **Cost:** Beside a mixed value a list has two items for each such parameter, so it is too large to plan at half the length, about 12,000 items.
- **Tests:** The cases, and `wrong_untyped_parameter_is_not_read_as_each_value_is_compared`, which tries each form with each kind of operand.
