# Malformed or stored SQL held up an edge's other databases

**Found by** a tester of 0.5.0, a model. **Cases:** `overload/stop_malformed_sql…` and `stop_stored_sql…`, which measure.
**Tests:** `no_list_of_columns_is_read_twice` and `stored_sql_is_only_measured_past_the_limit`.

**Causes.** `top` read the rest of a statement at each `SET`, for up to 16 statements of a request. And the loop judged a request by its size on the wire, though 54 KiB can name 32 MiB of stored SQL.

**Fix.** A list of columns ends at the next `SET`, and `top` stops after 4,000 bytes of a request. The parser copies stored SQL up to a limit, and then only measures it. Such a request
claims that much memory first, and is written out on a worker. Moving it to a worker without the claim was dropped, as a thousand could then expand at once.
A turn reads no further connection after 10 ms, and a large description counts as a large reply.

**Cost.** A request with over 64 KiB of stored SQL is parsed up to three times.
