# A damaged shared file of another database stopped all erasures (partly open)

- **Found by:** an independent tester, which was a model.
- **How it showed:** After one flipped bit in another app's file, in another shard, no erasure completed.
- **Cause:** A purge forced every shard to shred all its layers, and a forced job sets no damaged layer aside.
- **Fix:** Beside a damaged layer, the shared files are purged where they lie. A file is left alone if its shard, its
  snapshots or its range of databases shows that it has none of the batch. No lane is marked before that, so a lane's
  mark also says that the layers are clean.
- **Not taken:** Passing over only the shards that have no erased database. In the damaged shard itself, the sound
  layers can't be shredded either.
- **Still open:** A damaged file whose range covers an erased database holds up that batch, as nobody can tell what it has.
  Later batches wait behind it, since `head` has one batch, and one snapshot up to which all is cleared. Letting them pass
  needs a list of exceptions there, and has not been tried. `status` names the file, but `db show` doesn't.
- **Tests:** `leak_damaged_file_of_another_app_stops_all_erasures` and
  `a_damaged_shared_file_of_other_databases_holds_up_no_erasure`.
  `an_erasure_that_waits_for_its_damaged_file_holds_up_no_later_one` is expected to fail.
