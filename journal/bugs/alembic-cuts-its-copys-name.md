# Alembic's rebuild of a table with a long name deleted its children

- **Found by:** an independent tester, which was a model.
- **How it showed:** Batch mode on a table whose name has over 37 characters succeeded, and left none of its children.
- **Cause:** Alembic cuts its copy's name to 50 characters. The fix for KB15 looked for the uncut name, and so let the drop cascade.
- **Fix:** The name is cut in the same way. It costs nothing.
- **Test:** `loss_alembic_rebuild_of_a_table_with_a_long_name_deletes_its_children`, which failed before.
