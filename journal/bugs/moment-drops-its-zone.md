# A typed moment's zone in brackets was ignored

Found by the tester of the operator's tools. Cases: `past/wrong_moment_ignores_its_zone_in_brackets`.

**How it showed.** `2027-01-05T14:03[America/New_York]` was read in the machine's zone, by restores too.

**Cause.** Parsing a local date and time accepts a zone or an offset, and throws it away.

**Fix.** The zone is used. A moment that names two is refused.

**Data.** A restore to the wrong moment can be undone by another.

**Cost.** None.

**Tests.** The case, and `moments_are_read_as_people_mean_them`.
