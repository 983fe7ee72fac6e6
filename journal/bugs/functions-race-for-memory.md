# A query that fits got `TOO_LARGE` for "the text that a function makes"

**Found by** CI, in which `wrong_join_with_no_equality_loses_rows` failed one of two whole runs, and 1 of 120 by itself.

**How it showed.** Its only query was refused, though it nearly always fits. With eight clients that each send a query whose function
takes 40 of 64 MiB, 18 of 32 queries were refused.

**Cause.** A function claims its batch's text from the node's budget, past the query's pool. So nothing knew whose it was. A run that has
failed leaves partitions behind that finish their batch, and the next run waited only for operators. The last run, which is the one
that can spill, could then meet the first one's functions, and nothing told that from a query that is too large. This is from reading:
the rare failure itself was not caught in the act, but the same message comes at once when the rivals are other queries.

**Wrong guess.** That the join had taken all memory, so that the function got the refusal which should have made the join spill. But
DataFusion's loop takes any such refusal on its left side as its own.

**Fix.** A function that finds no room lets go, waits until the others have finished their batch, and runs alone. A run that
was crowded out also waits for functions, and a function that is refused beside other queries' operators counts as crowded out.

**Cost.** Such a batch is computed twice, and other large batches wait meanwhile.

**Test.** `promise_functions_that_fit_alone_refuse_each_other`. The first case is unchanged.
