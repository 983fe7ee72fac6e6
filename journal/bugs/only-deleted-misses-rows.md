# `--only-deleted` missed some documents and keys

**Found by:** the tester of the operator's tools.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| It left out every document of an FTS4 table with `languageid`, or an FTS5 one with `locale` | A content table with more columns than were declared passed for one that has no documents | The language or the locales go back with each document | `loss_only_deleted_leaves_out_documents_with_a_language` |
| If a primary key had its own `COLLATE`, it failed as a whole, or skipped a row uncounted | A key was looked up in its column's collation | It is looked up in the key's | `stop_only_deleted_fails_on_a_key_with_its_own_collation` |

**Data that it has reached:** Repeat the restore. **Cost:** None.
