# Each run of `init` made another admin token that never expires

**Found by** the independent checks of 0.3.0.

**How it showed.** It has no case.

**Cause.** `init` issued the token whether or not it was founding a cluster.

**Fix.** It issues one only if `admin.token` is missing.

**Data that it reached.** Tokens that were issued stay valid until they are revoked.

**Cost.** None.

**Test.** `a_later_init_keeps_the_admin_token_and_reuses_no_id_or_name`.
