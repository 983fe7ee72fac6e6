# A retired version's edit landed in another column

**Found by** an independent tester, which was a model.

**How it showed.** A release renamed `state` and added another `state`. Once the phone's version was retired, its unpushed edit overwrote the new column.

**Cause.** Such a push runs under the URL's version, and nothing compared the two.

**Fix.** The gateway reads both from the home. It refuses the push if a table or column that it names was renamed, and another has that name. The error says to publish a version with the former name.
One that was dropped and added again still takes the push, as that is the manual's way to save such changes.

**Cost.** Each such push reads the app's versions. An insert names all of its table's columns, so it is refused even if that one is NULL.

**Test.** `loss_edit_of_a_retired_version`, which also follows the advice.
