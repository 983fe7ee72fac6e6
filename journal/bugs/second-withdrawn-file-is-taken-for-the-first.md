# The second of two withdrawn files was taken for the first

- **Found by:** an independent tester, which was a model
- **How it showed:** After a file and its copy were both withdrawn, a folder with only the copy was refused. No release had this bug.
- **Cause:** The new check of a withdrawn file's name looked only at the first withdrawn version with its SQL.
- **Fix:** A file stands for the version that has its name, or else for one whose name is unknown, before any other.
- **Test:** `stop_second_withdrawn_file_is_taken_for_the_first`.
