# Statements in one message shared their words, and aliases their spelling

- **Found by:** the tester of requests, and the tester of clients.
- **How it showed:** `SELECT *` gained `_db_id` if another statement named it. Over the Postgres protocol, `id AS "ID",
  site AS id` were both `ID`, and `"createdAt"::date` was `createdat`.
- **Cases:** `wrong_star_gains_a_column_from_another_statement`, `wrong_postgres_columns_lose_their_spelling`.
- **Cause:** Words were collected for the whole text, with one spelling for each.
- **Fix:** Each statement has its own words. A Postgres result's column takes its capitals from its own place in the
  text.
- **Data that it reached:** None is stored. Ask again.
- **Cost:** None.
- **Tests:** The cases.
