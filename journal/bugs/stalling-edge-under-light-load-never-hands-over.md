# A stalling edge under light load never handed over

- **Found by:** An independent tester, which was a model.
- **How it showed:** An edge with two clients that was stopped for half of its time stayed ready.
- **Cause:** The fix for overloaded edges excused any process that used 0.3 cores.
- **Fix:** That excuses it only with a queue of eight unanswered calls. A serving thread at 85% of a core excuses it too, as in 0.4.0.
- **Cost and limits:** The queue is measured by its peak, which errs towards keeping groups. So a stalling edge with many clients that gets 0.3 cores is still not noticed.
- **Tests:** `only_a_process_that_works_and_has_a_queue_is_busy`. `promise_stalling_edge_under_light_load_never_hands_over` rests on timing, so CI leaves it out.
