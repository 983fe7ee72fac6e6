//! Ingest, commit, compaction and retention.
