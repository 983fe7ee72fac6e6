# A bound list of UUIDs found nothing

- **Found by:** an independent tester, which was a model.
- **How it showed:** psycopg's `id = ANY(%s::text[])` matched no row.
- **Cause:** It sends a `uuid[]` without dashes, and that text was kept.
- **Fix:** A cast gives PostgreSQL's spelling. With no cast, any other spelling is refused, since apps store UUIDs both ways.
- **Cost:** A program that matched keys without dashes this way must bind text.
- **Test:** `wrong_bound_list_of_uuids_finds_nothing`.
- **Not fixed:** psycopg sends a single `uuid` in binary by default, which is refused even with a cast. So the manual says to bind a string.
