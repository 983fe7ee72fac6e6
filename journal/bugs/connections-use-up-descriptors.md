# Connections past the limit used up an edge's file descriptors

Found by the review of 0.3.0. Cases: `crashes/stop_connections_past_the_limit_kill_edges`.

**How it showed.** With a limit of 1,024 files, idle connections made an edge exit when its log needed a new file.

**Cause.** Three quarters of the descriptors went to clients, and 256 more to those that were waiting to be told 503,
which is all of them.

**Fix.** Those that wait for their refusal get a thirty-second of the clients' share.

**Data.** Nothing stored changes.

**Cost.** Under a low limit, more connections are closed without a 503.

**Tests.** The case.
