# The manual's retry module hung on a stalled edge

Found by the tester of clients. Cases: `clients/stop_retry_module_hangs_on_a_stalled_edge`.

**How it showed.** Behind the shipped balancer, requests that a paused edge held waited over 45 s.

**Cause.** The module's `fetch` had no time limit. It also took `BUFFER_FULL` inside a 200 for final, and passed on a
refusal that followed a try with an unknown outcome.

**Fix.** A try gets 5 s, and the tries after a timeout get 75 s, so that slow requests still finish. `BUFFER_FULL` is
retried, and a refusal after an unknown try is reported as unknown. Having the balancer cut a failed server's sessions
would also have cut those of an edge that is stopping cleanly.

**Data.** Nothing stored changes.

**Cost.** A request that takes over 5 s is started twice. Apps must copy the module again.

**Tests.** The case.

**Since.** The package in `clients/node` has [replaced the module](../http2.md), and the case runs that.
