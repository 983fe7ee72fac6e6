# A clean stop cut an HTTP/2 reply short

**Found by** an independent tester, a model. **Case:** `homes/promise_clean_stop_cuts_an_http2_reply_short`, which is also the
test.

**Cause.** The socket was closed with the reply's end in the kernel. The client's next `WINDOW_UPDATE` drew a reset, which dropped
that.

**Fix.** A connection that had a request in the last minute is shut down, and then read until its client closes it or is silent
for 10 s. WebSockets closed in stages already, but gave up after 10 s in all, and now share this code.

**Cost.** A client that neither reads nor closes such a connection delays a node's exit by 10 s.
