# A connection was tied to the region that it was once steered to

Found by the tester of clients. Cases: `clients/stop_python_connection_is_tied_to_an_evacuated_region`.

**How it showed.** A Python connection failed for good once an evacuated region was switched off.

**Cause.** Replies named a node of the home's region in `base_url`, and clients keep that URL for the life of a
connection.

**Fix.** `base_url` is always null. The node that was asked forwards every request. Steering only during a transaction
can't work, since the server doesn't know the URL to steer back to.

**Data.** Nothing stored changes.

**Cost.** One more hop within the client's region, for streams whose home is in another.

**Tests.** The case, and `any_node_resumes_a_stream_and_none_ties_it_to_a_region`, which expected the steering before.
