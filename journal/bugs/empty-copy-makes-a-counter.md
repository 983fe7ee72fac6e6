# An empty table had a counter in some of an app's databases

- **How it showed:** For the engine's seeds 1869 and 3163, a version's image had a row of 0 in `sqlite_sequence`, and a replay had none.
- **Cause:** SQLite writes that row even for an `INSERT … SELECT` of nothing. Only databases that pass from one storage to the other make such a copy.
- **Fix:** A counter of 0 from Tidewater's own copy is dropped. Releases of 0.3.1 and earlier still make it, since a replay of a migration may read it.
- **Data that it reached:** Such rows stay. They change no id.
- **Tests:** Those seeds, and `copying_an_empty_table_to_another_storage_gives_it_no_counter`.
