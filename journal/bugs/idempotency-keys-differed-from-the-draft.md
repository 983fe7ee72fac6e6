# Idempotency keys differed from the IETF's draft

- **How it showed:** A key that was reused for another request got 409, which the draft keeps for a request that may be sent again. And `"k"` was another key than `k`.
- **The status:** It is now 422, and the code stays `CONFLICT`. A new code would have changed the messages between nodes.
- **The quotes:** Dropping them at the gateway was ruled out. An earlier version keeps `"k"` with its quotes, so a repeat across an update or a rollback would have been applied twice.
  The home looks a key up as it was sent, and then without its quotes. It keeps it without them from cluster version 4. A bare key still takes one lookup.
- **Test:** `a_quoted_key_is_the_bare_one_and_is_still_found_if_it_was_kept_before_that`.
