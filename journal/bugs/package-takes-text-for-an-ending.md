# The npm package didn't resend a transaction's first batch if it had the word "end"

- **Found by:** an independent tester, which was a model.
- **How it showed:** After a lost reply, a batch with the argument "call at the end of May" failed, though CL1 says that it is sent again.
- **Cause:** The package searched the whole body for words that end a transaction.
- **Fix:** It looks at each step's first word, also in stored SQL.
- **Test:** `promise_package_does_not_resend_a_first_request_with_the_word_end`, which failed before.
