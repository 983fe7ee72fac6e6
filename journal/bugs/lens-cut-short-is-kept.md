# A lens that was cut short refused writes from then on

- **Found by:** a failure now and then of `promise_every_reader_agrees_after_each_release`
- **How it showed:** An older client's writes failed with "a trigger needs a view that this schema version cannot have",
  and went on failing.
- **Cause:** A version's lens is built by its first request, partly in a scratch database. If that request had run out
  of its small budget, SQLite was refused memory there. The error was taken to mean that the view can't be copied, and
  that lens was kept.
- **Fix:** Neither a lens nor a connection is kept if its call has been stopped.
- **Data that it reached:** None. The writes were refused.
- **Cost:** None.
- **Test:** `a_lens_that_ran_out_of_budget_is_not_kept`, in the engine's `heap.rs`.
