# A laggard ousted both other members

- **Found by:** Independent testers, which were models.
- **How it showed:** After 17 elections in an outage, a group served 0 of 10 acknowledged rows.
- **Cause:** The list of 16 ancestors dropped the one that was vouched for.
- **Fix:** A run of unvouched ancestors keeps only its first and last four, and the list holds 64.
- **Cost and limits:** A member that misses over 64 is taken for a stranger.
- **Tests:** `a_member_that_lags_ousts_nobody_after_any_number_of_elections_in_an_outage`, and the planted bug `forget-the-vouched-ancestor`.
