# A fork of a moved database was refused as past retention

- **Found by:** an independent tester, which was a model.
- **How it showed:** A live database with a pending upgrade couldn't be forked once its move had expired.
- **Cause:** The upgrade's clock goes by the last write, which was sought behind the horizon even if nothing read the
  clock.
- **Fix:** That refusal stands only if a pending version may read the clock.
- **Cost and limits:** A pending version that reads the clock or draws random numbers is still refused.
- **Tests:** `stop_fork_of_a_moved_database_is_refused_as_past_retention`.
