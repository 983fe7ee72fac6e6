# A write-off counted the members that a group should have, and not its voters

- **Found by:** the review of write-offs, by reading.
- **How it showed:** While a member was being replaced, a group whose voters were mostly dead could not be written off. One whose
  voters were mostly alive was written off if it had no leader just then, and its last writes were given up.
- **Cause:** The catalog has only the wanted members.
- **Fix:** Living edges say who votes, and the newest log decides, with both majorities of a swap. The catalog's list is used
  only if no living member answers. A reseed counts in the same way.
- **Data that it reached:** Such a group's writes are on its disks, for `db export --written-off`.
- **Cost:** A write-off first asks every living edge, for up to 2 s.
- **Test:** `a_group_is_lost_by_the_deaths_of_its_voters_and_not_of_those_that_it_should_have`.
