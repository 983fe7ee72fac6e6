# A write after a read-only transaction brought old pages back

**Found by** an independent tester, a model. **Case:** `homes/loss_write_after_a_read_only_transaction_brings_old_pages_back`,
which is also the test.

**How it showed.** One request ended a `READONLY` transaction and then wrote. From then on, any acknowledged write to that
database was undone at the home once its page left the cache, and later writes built on the old page.

**Cause.** A lasting snapshot was a `View` with one more field: the old versions of pages that later changes had replaced.
`Home::resume` committed on that view, so it became the database's newest, field and all. Each write then put the page's old
version there, and a reader looked there before it looked in the packs.

**Fix.** A `View` has no such field. `Lasting` holds a private view beside the replaced pages, and gives out only readers. A
request runs on a `Ground`, and only `Ground::Newest` has a view to commit on. A request that goes on after its snapshot's end
takes the newest view, and only if that has the same file and revision.

Every other clone was followed. A view enters the cache at two places: a load, and `commit_prepared`, whose callers take it from
the cache under the database's lock. Slow reads, loans, previews, trials and comparisons only read theirs, and hand back pages
through `adopt`, which checks revisions.

**Cost.** None.

**The seeded test** is `homes/loss_mixed_transactions_differ_from_their_replay`. At first it passed on 0.4.0, as pages that every read
uses never leave the cache. With scans of another table between rounds, 0.4.0 reads wrongly after eight writes.

**Damage that 0.4.0 has done.** A cluster was damaged on 0.4.0 and then started on this build. On 0.4.0, `db verify` said `differs`.
After the update it failed on pages' checksums, and `status` named the database. `--mend` is the wrong cure, as it would give the lake
the home's stale rows. Noting the time, reading at it, deleting the database and `db create acme --from acme@TIME` gave the right
totals, a sound `integrity_check` and a clean `db verify`. A value that a write computed from a stale row stays as it was written.
