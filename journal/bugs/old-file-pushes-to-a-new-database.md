# An old file pushed to a new database of its name

**Found by** independent testers of 0.4.0, which were models.

**How it showed.** A deleted customer's rows entered the next one's database.

**Cause.** Neither a push nor a revision named a database.

**Fix.** Revisions have the database's id. A file's first push records a digest of its client's id in the catalog, and
another database refuses it unless that has its cursor, as a fork does.

**Cost.** A file's first push needs the catalog. Pushes are checked only from cluster version 3.

**Test.** `leak_old_file_pushes_again_to_a_new_database_of_its_name` and `sync-files.test.js`.

**Still open.** Any database takes a file that has not pushed since that version, if its token allows.
