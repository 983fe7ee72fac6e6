# A failed import's rows outlive the erasure

**Found by** a tester of 0.5.0, a model.

**How it showed.** A file was refused at its last row, mended, imported and later erased. The erasure was complete, and the bucket still had the rows.

**Cause.** The first try was a database of its own, deleted like any other. An erasure took a database's failed forks, but not failed imports.

**Fix.** An erasure also takes every copy that failed under the same name, and is complete only when they have gone. That covers the erasures of
earlier releases too, which become incomplete until then.

**Dropped.** Erasing every failed import at once would make each typing mistake rewrite every edge's files. So without an erasure, its bytes
stay for the retention, where nobody can read them.

**Test.** `store/leak_failed_import_leaves_its_rows_in_the_bucket_past_the_databases_erasure`.
