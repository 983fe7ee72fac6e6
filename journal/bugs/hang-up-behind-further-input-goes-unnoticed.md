# A write went on after its client had hung up

**Found by** a tester of 0.5.0, a model. **Cases:** `overload/promise_hang_up_after_a_pipelined…`, which measures, and `promise_hang_up_behind_further_input_goes_unnoticed`.

**Cause.** An HTTP/1.1 connection was not read while it had input waiting, and its end was seen only by reading. Hyper, which serves large requests, does the same.

**Fix.** The loop goes by the poller's news of the end. Under hyper, a request that waits looks for that four times a second. A connection also remembers that TLS has ended.

**Cost.** A client that pipelines requests and then shuts down its sending side calls them off, as a client with one request always did.
