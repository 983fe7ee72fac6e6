# An export could not be imported once a release had dropped a parent

Found by the tester of the operator's tools. Case: `stop_export_cannot_be_imported_once_a_release_dropped_a_parent`.

**How it showed.** `db create --from EXPORT --app` refused rows that the home had taken. Nothing had changed.

**Cause.** SQLite's check lists every child of a table that doesn't exist, where a home lets such a key constrain nothing.

**Fix.** The import passes over a key whose parent is neither the app's nor the file's.
