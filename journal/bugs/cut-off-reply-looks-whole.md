# Over HTTP/1.0, a reply that failed part way looked whole

Found by the review of 0.3.0. Cases: `analysts/wrong_cut_off_csv_looks_whole`.

**How it showed.** A CSV export ended early with status 200, and no sign of failure.

**Cause.** HTTP/1.0 has no chunks, so the end of the connection is the end of the body.

**Fix.** While such a reply has no length, its socket lingers for no time. Any end but the reply's own, even a kill, is
then a reset.

**Not taken.** Refusing large replies over HTTP/1.0 would break exports behind common proxies.

**Data.** Nothing stored was wrong.

**Cost.** One small allocation for each connection.

**Tests.** The case.
