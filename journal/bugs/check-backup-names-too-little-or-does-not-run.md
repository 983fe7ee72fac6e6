# `check-backup` names too little, or doesn't run

**Found by** a tester of 0.5.0, a model.

**How it showed.** It named only 20 objects. It stopped at the first that MinIO had found rotten. On a machine without `keys/ca.pem` it said only "No such file or
directory". The tester also suspected that it passed damaged parity, which it never read.

**Causes and fixes.**

- The list was cut short on purpose. It is now whole.
- MinIO breaks off its reply for a rotten object, which passed for a store that is down. If `head` can still be read, the object is now named with the store's error, and the check goes on.
  It is not called damaged, since only the store knows why it fails.
- The cluster's authority was always read. It is now needed only for the cluster's own store nodes, and the error names the file.
- Parity and its trailer are now compared with the file. Nothing records whether a file in a bundle has any, so it counts as absent there if neither matches.

**Cost.** Files with parity are read twice.

**Still open.** `head` doesn't lead to `revoked/`, so a backup that lacks those objects passes.

**Tests.** The three cases on `check_backup` in `tests/cases/store`, and `a_check_finds_damage_in_parity_and_takes_no_other_file_for_it`.
