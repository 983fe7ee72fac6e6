# Nothing was ever deleted from `revoked/`

- **Found by:** the review of revocations.
- **How it showed:** Each `token revoke --db` left one more object in the bucket for good, and every lake node lists them all at its start.
- **Fix:** A lake node deletes a database's revocation a day after a later one, and one that spares a token's descendants a day after that
  token has expired. It does so only once it has stored all that it knows. Any other stays, since a token that was made through the revoked
  one may never expire.
- **Data that it reached:** It is cleaned too.
- **Cost:** None.
- **Test:** `the_store_keeps_only_the_latest_of_a_databases_old_revocations`.
