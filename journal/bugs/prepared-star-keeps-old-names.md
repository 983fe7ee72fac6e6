# A prepared `SELECT *` gave values under old names

- **Found by:** the tester of the lake.
- **How it showed:** After a release, an email address came as `fax`.
- **Cases:** `wrong_prepared_star_shows_values_under_old_names`.
- **Cause:** Only the result's types were compared with what the client had been told.
- **Fix:** Names are compared too. Drivers know the error, and prepare the statement again.
- **Data that it reached:** None is stored. Ask again.
- **Cost:** None.
- **Tests:** The case.
