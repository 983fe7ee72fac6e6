# A pull says nothing of a file's unpushed changes

- **Found by:** the tester of sync, and by reading Turso 0.7.2 and 0.8.4.
- **How it showed:** A file that was put back from a backup made a write, pulled, and lost it.
- **Cause:** A pull sends only its revision. `apply_changes_internal` then reads the client's cursor from the new pages, drops its changes up to that
  number unseen, and gives the rest new numbers in a new generation.
- **Why no server can fix it:** The file that made pushes 1 to 5, and its backup with another change 3, send the same bytes and get the same pages. A cursor of 5
  loses the backup's change. A lower one has the sound file replay and push again all that it has pushed, at every pull.
- **What was fixed:** It is refused if the client [pushes first](../whose-push.md), as the manual's example does.
- **A related gap:** A file's first push names only a client that no request has named before, so any database takes it. Triggers in the copy could add the database's id to
  each push, at a cost to every local write. That was not built.
- **Tests:** Those that are marked as expected to fail in `tests/clients/js/sync-files.test.js`.

The related gap was [closed later](push-does-not-say-what-file-it-is-from.md).

**A later attempt** at the loss had a trigger move the file's change numbers up to its clock, so that a backup's new writes lie beyond the home's cursor. With that
trigger made by hand, both clients kept the write. Both lost it again once the lost file had changed 2,000 keyless rows, as each note leaves a gap and so runs
ahead of the clock. A jump could also fall between a note and its change. It was not built in, but may work with smaller gaps.
