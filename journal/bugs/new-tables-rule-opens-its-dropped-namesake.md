# A new table's sync rule opened the dropped table of its name

- **Found by:** a tester of the fixes to phones, which was a model. Those fixes had made it, and no release had it.
- **How it showed:** A release dropped a private table, made a public one of that name, and gave that a rule. Any user's phone of the older version then got the private rows.
- **Cause:** A migration must state a dropped table's rule again. So a rule for a name that stood for two tables was given to both, whatever the old one had had.
- **Fix:** The old table takes the rule only if that is the one that it had, or if it was `whole`. Otherwise it has none from then on.
- **Cost:** One release can't both reuse a table's name and share more of the old table. Share it in the release before.
- **Tests:** `leak_rule_of_a_new_table_opens_the_dropped_private_table_of_its_name`, `the_rule_of_a_new_table_never_opens_the_dropped_one_of_its_name`.
