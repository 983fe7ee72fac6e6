# Listeners froze behind the shipped balancer

Independent testers, which were models, found three faults in `deploy/haproxy.cfg`. Their cases in `streams/` end in `behind_the_balancer`.

| How it showed | Cause | Fix |
| --- | --- | --- |
| One listener that stopped reading froze other databases' replies | Clients shared HTTP/2 connections to the edges, and HAProxy stops reading one while any stream's buffer is full | Edges are asked over HTTP/1.1 |
| A stalled edge's listeners heard nothing | Their streams had an hour's timeout | A stream ends after 25 s without a heartbeat. `on-marked-down` was not used, since checks also fail when a crowd connects |
| A browser's sixth board hung | The balancer preferred HTTP/1.1, for the sake of Node's `fetch` | A first frontend reads which protocol a client offers first, and passes it to a `bind` that prefers that |

**Cost.** Each request in flight has a connection to an edge, and each client passes through a local socket and counts twice against
`maxconn`. Neither the speed nor the cold start of `../http2.md` was measured again.

**Tests.** `stop_unread_stream_holds_up_other_clients_of_the_balancer` shows the first with no measure of time.
`stop_retry_module_hangs_on_a_stalled_edge` now runs the file as it is shipped.
