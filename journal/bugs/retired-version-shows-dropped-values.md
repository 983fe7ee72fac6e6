# A token without `--history` read a dropped column through a retired version

Found by the review of 0.3.0. Cases: `access/leak_retired_version_shows_dropped_values`.

**How it showed.** `/at/NOW/schema/1` showed a column that was dropped and retired before the token was made.

**Cause.** The past serves every version, and only the moment was checked against the token.

**Fix.** Such a token is refused a version that was retired when it was made.

**Data.** Nothing stored changes.

**Cost.** None.

**Tests.** The case.
