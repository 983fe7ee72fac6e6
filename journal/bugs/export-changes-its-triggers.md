# The conversion of retyped columns changed what an export's triggers do

Found by the tester of the exports' fixes, in the fix that compares a retyped column by its type.

| Case | How it showed | Cause | State |
| --- | --- | --- | --- |
| `wrong_export_trigger_compares_new_value_with_an_affinity` | `DELETE … WHERE code = NEW.code` also deleted `'007'` | The converted value had a numeric affinity, and `NEW` and `OLD` have none | Fixed: they get none |
| `stop_export_trigger_with_a_distinct_aggregate_refuses_every_write` | Each write that fired the trigger failed | A `DISTINCT` became a `GROUP BY` beside an aggregate, or a window in brackets | Open, and expected to fail. No fix has been tried |

Exports that were made meanwhile must be made again. No release had this.
