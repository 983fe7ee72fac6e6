# A write went on after its client hung up on the balancer

- **Found by:** an independent tester, which was a model.
- **How it showed:** The write held its database, and the next got 503.
- **Cause:** HAProxy passes a close on only with `option abortonclose`.
- **What failed:** With that option in the backend, the first hang-up was passed on and the second was not. HAProxy's tracker has the same report, as its number 2344.
- **Fix:** It is in `defaults`, where 20 of 20 were passed on.
- **Cost:** A client that closes its sending half before the reply is taken to have hung up.
- **Test:** `promise_hang_up_behind_the_balancer_does_not_stop_a_write`.
