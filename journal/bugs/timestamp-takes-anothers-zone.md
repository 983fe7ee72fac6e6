# A timestamp took the zone of an equal instant

- **Found by:** the tester of clients.
- **How it showed:** Of two `CASE`s that differed only in `timestamp` and `timestamptz`, both were spelled with `+00`.
- **Cause:** DataFusion compares such constants without their zones, and so computed the two as one common expression.
- **Fix:** A plan with such a pair of constants shares no expressions (`optimizer/sharing.rs`).
- **Cost:** It computes a repeated expression each time.
- **Data that it reached:** None is stored. Ask again.
- **Test:** `wrong_timestamp_takes_the_zone_of_an_equal_instant`.
