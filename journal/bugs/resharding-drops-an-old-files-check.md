# A resharding dropped the only check of a file of 0.2.0

**Found by** reading, when resharding was built.

**Cause.** Such a file has no checksums. A damaged database id in it showed only in compaction's count of rows, which can't be checked once
several shards share the file.

**Fix.** A resharding is refused while any file lacks checksums. Compaction rewrites those by itself. A lake that 0.4.0 has already resharded keeps
whatever it inherited.

**Test.** `files_without_checksums_are_written_again_with_the_same_rows` reshards before and after the rewriting.
