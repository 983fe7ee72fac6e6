# A browser applies a write twice

**Found by** a tester of this round, which was a model. One `execute` of `@libsql/client` in Chromium stored two rows, and reported success. With a link that was cut once a second, 36 of 780 inserts were doubled.

**Cause.** Chromium sends a POST again by itself if a connection that it has used before ends with no reply. It also does so after HTTP/2's `REFUSED_STREAM`, which HAProxy 2.6 sends when
an edge dies after taking a request. The stock client sends no `Idempotency-Key`.

**Fix.** A write that has an `Origin` and no key gets status 307, to `?once=KEY` under the same URL. That first request runs nothing, and the browser repeats the second with its URL. Reads, and the requests
of an interactive transaction, are not redirected. `@tidewater/fetch` now takes `REFUSED_STREAM` for "not applied" only from an edge itself.

**Dropped.** Refusing such writes would stop every page that uses the stock client. Changing the balancer would leave broken connections. Sending the reply's head before the write
runs proves nothing, as the link may lose it.

**Cost.** Such a write takes two more round trips, one of them the browser's check of the new URL, and its body is sent twice. Its reply is kept for a day.

**Scripts.** At first, a script of the serverless driver that has a `BEGIN` or sets a pragma got no key, since none can cover a request that leaves a transaction open. Its text doesn't tell whether it will, as a failed statement leaves one open too.
So any that may commit now gets a key, and if the home refuses it whole for that reason, the gateway sends it again without. Such a script runs twice. One that commits something and also leaves a transaction open can still be applied twice.
`loss_browser_applies_a_script_of_the_serverless_driver_twice` shows the fix.

**Tests.** The two `loss_browsers_write_is_applied_twice` in `tests/cases/clients`, and one in `repeats.test.js`.
