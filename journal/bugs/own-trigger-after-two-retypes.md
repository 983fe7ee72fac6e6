# A migration's cascade showed an own trigger a value as written

- **Found by:** the review of 0.3.0
- **Cases:** `wrong_own_trigger_sees_written_value_after_two_retypes`
- **How it showed:** The trigger stored '007' where SQLite has '7'.
- **Cause:** After two retypes SQLite's value can't be known, and publishing can't see own triggers.
- **Fix:** The upgrade fails if a cascade reaches an own table while an own trigger reads such a column.
- **Data that it reached:** Stored values stay.
- **Cost:** Such a database must drop the trigger to upgrade.
- **Test:** The case.
