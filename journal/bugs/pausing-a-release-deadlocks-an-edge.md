# Pausing a staged release deadlocks an edge

- **Found by:** a tester of 0.5.0, which was a model
- **How it showed:** While releases were staged and paused, all of an edge's serving threads waited for locks until the edge was killed.
- **Cause:** The threads share one `App`. `App::shortened` held the lock `shortened` while it took `lenses`. `Versions::clone` took them in the other order,
  since the guards in a struct's fields all last to the end of the expression. A new version made the same copy.
- **Fix:** Every cache of an app has a `LoneLock`, which no thread may hold together with another. A shortened app is built outside the lock.
  Debug builds panic at a second lock, and at a wait for a lens that is being built, so every test looks for the mistake with no need for a race.
- **Looked at too:** `Series::clone`, `App::share` and the samples for publishing now use that lock. The engine's pool takes `opening` before a shelf, and shelves in order.
- **Not taken:** An order for the locks. Nothing needs two, and that rule is easier to check.
- **Cost:** Two threads may build the same shortened app, and one is thrown away.
- **Tests:** `a_pause_and_requests_outside_its_stage_never_wait_for_each_other` and `two_guards_in_one_statement_are_found`.
  The case `stop_pausing_a_staged_release_deadlocks_an_edge` runs the race for 200 s, so CI leaves it out.
