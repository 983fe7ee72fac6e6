# An erasure changed another database's past answer

- **Found by:** an independent tester, which was a model.
- **How it showed:** At one snapshot, `sum(hours / 2)` over one database went from 6.0 to 5 once another was erased.
- **Cause:** An unreleased fix found a computed column's type without the erased databases. Division, order and filters
  follow that type.
- **Fix:** That part was undone, so such a query gets `ERASED`. The old type can't be found again, since it came from
  the erased rows.
- **Cost and limits:** [The refusal through a view](erasure-refuses-other-databases-past.md) came back, and now begins with the purge.
- **Tests:** `wrong_erasure_changes_another_databases_past_answer_through_a_view`.
