# One create that met a full buffer kept a group's databases from being evacuated

- **Found by:** the tester of the core.
- **How it showed:** In an outage of the lake they stayed, and went on refusing writes.
- **Cases:** `stop_create_under_a_full_buffer_blocks_evacuation`.
- **Cause:** A group is closed only once its creates are done, and nothing moved before that.
- **Fix:** If a create fails, the other databases are moved all the same, and the group is closed in a later pass.
- **Data that it reached:** None.
- **Cost:** None.
- **Test:** The case.
