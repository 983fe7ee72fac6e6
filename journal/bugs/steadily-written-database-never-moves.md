# A steadily written database never moved

- **Found by:** Independent testers, which were models.
- **How it showed:** An evacuation never moved one that took over 1 MiB in each round trip.
- **Cause:** A round ended only at the queue's present end, so the limit on rounds was never reached.
- **Fix:** Until the seal, a round ends where the queue did when that round first sent records.
- **Cost and limits:** Such a database is sealed for as long as its unconfirmed records take.
- **Tests:** `a_database_moves_though_it_takes_more_than_a_parcel_in_each_round_trip`, and the case `stop_evacuation_never_moves_a_database_that_is_steadily_written`.
