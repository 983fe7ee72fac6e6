# A pull says nothing of a file's unpushed changes

- **Found by:** the tester of sync, and by reading Turso 0.7.2 and 0.8.4.
- **How it showed:** A file that was put back from a backup made a write, pulled, and lost it. A push that was held up until after its client's next pull applied twice.
- **Cause:** A pull sends only its revision. `apply_changes_internal` then reads the client's cursor from the new pages, drops its changes up to that
  number unseen, and gives the rest new numbers in a new generation.
- **Why no server can fix the first:** The file that made pushes 1 to 5, and its backup with another change 3, send the same bytes and get the same pages. A cursor of 5
  loses the backup's change. A lower one has the sound file replay and push again all that it has pushed, at every pull.
- **Nor the second:** The home sees a batch of one generation and an equal one of the next, just as if the edit had been made again. Only the time of that
  client's pull would tell, and pulls don't name their client.
- **What was fixed:** Both cases if the client [pushes first](../whose-push.md), as the manual's example does.
- **A related gap:** A file's first push names only a client that no request has named before, so any database takes it. Triggers in the copy could add the database's id to
  each push, at a cost to every local write. That was not built.
- **Tests:** The three that are marked as expected to fail in `tests/clients/js/sync-files.test.js`.
