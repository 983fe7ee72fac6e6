# A reseed allowed Python's libsql again

- **Found by:** a tester of 0.5.0, which was a model.
- **How it showed:** After the store was restored, an app that had refused the client took its writes.
- **Cause:** A refusal was the absence of a row, and catalogs merged that table by union.
- **Fix:** A row of the other catalog is added only for an app that the kept one lacks, which covers refusals from 0.5.0. From cluster
  version 5 each choice is dated in `python_choices`, and the later wins.
- **Cost and limits:** One more table in the catalog. A choice that 0.5.0 noted only in the catalog that is replaced is lost, as it has no
  date.
- **Tests:** `promise_reseed_allows_pythons_libsql_again`.
