# Callers could forge audit entries, and one entry stopped every node that listed it

Found by the review of 0.3.0. Cases: `access/leak_audit_entries_are_forged`,
`crashes/stop_audit_entry_stops_its_readers`, `access/leak_failed_query_is_not_audited`.

**How it showed.** An app's token filed entries under another database by hanging up. A body 127 levels deep made an
entry that panicked its readers. A failed query could quote any value in its error, and left no entry.

**Cause.** Bodies and query strings were recorded before any handler had checked them, and only successes were recorded
of queries.

**Fix.** Until the handler has taken it, a body is kept under `asked`, and names no database or app. Queries are kept
only where the handler refuses unknown ones, and a body must be an object. Details are at most 3 deep. A query that
fails is recorded, under its app only if the token covers that.

**Data.** Entries that are too deep are listed without that detail. Forged ones stay, with the outcome `unknown` and the
forger's own token.

**Cost.** None.

**Tests.** The cases, `an_entry_holds_only_what_its_handler_took` and
`an_entry_that_was_stored_too_deep_to_parse_is_listed_without_that_detail`.
