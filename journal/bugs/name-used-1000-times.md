# The past forgot the early databases of a name

**Found by:** the review of 0.3.0.

**How it showed:** After 1,000 later databases of a name, a retained moment "did not yet exist".

**Cause:** The catalog listed only the last 1,000.

**Fix:** It lists all.

**Data that it has reached:** None.

**Cost:** The first read of such a name looks each one up.

**Test:** `wrong_past_forgets_name_used_1000_times`.
