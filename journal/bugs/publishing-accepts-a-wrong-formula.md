# Publishing accepts a trigger with the wrong formula

- **Found by:** a prototype of the laws, by a model
- **How it showed:** The migration had `* 100` and a trigger `* 10`. Both releases were accepted, and older clients' prices were stored as a tenth.
  A table whose `CHECK` no sample met was not tried at all, and nothing named a stored release with such triggers.
- **Cause:** The [trial](../trying-conversions.md) asked only whether a write changed the copy.
- **Fix:** It now compares the value with the migration's. For a write of the newest client, it migrates the original that came back (`publish/trial/formulas.rs`).
  Triggers that go both ways are tried in the release that adds them, since a wrong value would come back over the original. If no row fits a table's `CHECK`s, the trial turns them off,
  and if there is still none, the drop is refused. `schema status` and `cluster finalize` run the same trials on stored releases (`publish/suspects.rs`).
- **Not taken:** Comparing every column, as the laws do, flags ids, stamps and repairs. So this leaves out keys, NULLs, statements that read the clock or draw, and columns that a later release set.
  A trigger in one direction may rightly differ from its backfill, as a new rate does, so it is judged only when the original goes.
- **Cost:** A conversion's samples are migrated twice. The first status of an app tries its earlier releases that have live clients, and each node remembers the verdicts.
- **Tests:** `versions/formulas.rs`.

## What the fix broke

A tester, which was a model, found sound conversions that were refused.

- The trial compared an update with an insert whose value the app's own trigger had tidied. Now both must leave the same original (`stop_publishing_refuses_a_plain_copy_*`).
- It demanded a round trip of samples that the column's `CHECK` forbids. If the checks had to be turned off and one names the column, only the forward direction is now compared (`stop_publishing_refuses_sound_conversions_*`).
- The tester also reported these, which are not mended and have no case: inverses that are only close, such as miles by 1.609344 and 0.621371; `date()` with `unixepoch()`;
  and a contraction of a table with a `NOT NULL` generated column over JSON. They need `--abandon-writes`.
