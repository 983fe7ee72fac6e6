# Rows with no key were mistaken across a rebuild

**Found by:** the tester of the console.

**How it showed:** A table held one, two and three. After 'one' was deleted and a release rebuilt the table, Changes
said that 'three' was deleted, and History called a live row deleted.

**Cause:** Such rows were paired by rowid, which a rebuild gives out afresh.

**Fix:** Across a rebuild they are paired by the columns that both sides have, and equal rows in their order. History
uses that pairing at each release that wrote at the row's rowid. In a database's own table it no longer joins a
deleted row to the one that got its rowid. The console follows a deleted row from the moment when it had its rowid.

**What can't be known:** The lake doesn't say which row a copy came from. If the rebuild changed the values too, a diff
has a delete and an insert, and History says that it ends there.

**Data that it has reached:** None is stored.

**Cost:** Such a row's history reads its table twice for each rebuild.

**Tests:** `rows_with_no_key_are_known_by_their_values_across_a_rebuild`, and one in `console-past.test.js`.
