# An import beside a running app took half of a transaction

Found by the tester of the operator's tools. Cases: `past/loss_import_drops_its_lock_and_tears_transactions`,
`past/loss_import_of_idle_wal_file_tears_transactions`.

**How it showed.** The new database had a state that the file never had.

**Cause.** The command closed its own handle on the file after SQLite had locked it, which releases every POSIX lock of
the process. A file in WAL mode with no `-wal` was read with no lock at all.

**Fix.** The handle is closed first. A file that is read with no lock must have the same size and change time at the
end, or the import is refused and leaves nothing. Locking it would leave a `-wal` and a `-shm` file beside it.

**Data.** Import again any file that was in use at the time.

**Cost.** With a rollback journal, the app's writers wait for the import.

**Tests.** The cases.
