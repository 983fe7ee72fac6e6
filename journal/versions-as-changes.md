# Versions as changes, each with an image

## The problem

Four costs grew with an app's releases. A version repeated its whole schema, which is 103 KB for 100 tables, in the catalog,
every group and the lake. A create replayed every backfill, and timed out after about 2,100. Publishing made such a create as its
check. And a cold read of the past got every version, and then made one too. Besides, the catalog was read 16 versions at a time, so
six migrations of 6 MB didn't fit in a reply.

## What was chosen

**A version is a zstd frame whose prefix is the version before.** Every 64th is a checkpoint. The publisher makes these bytes once, and
everybody keeps them. Each names its base's digest, so one of another history is refused and not misread. A version is decoded when
it is asked for, which ended the rule that a caller must first unpack the versions that it may need.

We considered differences between the structures, table by table. That needs code for each structure, and again for an image's pages.
Differences of bytes need none, but a plan could no longer be compressed, and its stages had to stop repeating the schema.

**The lake keeps the newest versions in the app's index,** which every reader has anyway, and writes a pack at each checkpoint. One object for
each version would take up to 64 gets, or 7 with skipping bases, for each of the live versions.

**Each version carries a new database's pages and rows.** The publisher makes this image by upgrading the one before, and tries the
live versions on it. A create logs only the version's number. A copy of the past starts from the image, and so fetches only the live versions.
The engine's seeded migrations compare the image with a replay after every file.

If a migration draws random numbers in a new database, each must draw its own, so it is still made by a replay. The image lists the
versions that can bear on its rows, and the replay skips the rest, such as backfills of empty tables. A version whose image would pass 2 MiB has none,
and is replayed in full.

## What each change gained

These are single runs of `tidewater bench --versions 200`, on a machine with far more work than cores.

| Change | Before | After |
| --- | --- | --- |
| Changes with checkpoints: a version of the plain traffic's app in the lake | 2,674 bytes | 331 bytes |
| Packs, and only live versions: a cold read of that app's past | 204 gets | 5 gets |
| Images, with the next row's change: the CPU of a create of that app | 17.9 ms | 7.3 ms |
| A group's creates share one copy of the image, for 127 tables | 11.6 ms | 7.9 ms |
| Cheaper lenses, and no new trial of older versions after mere additions: a release of 127 tables | 257 ms | 157 ms |

The last row's two changes were not measured apart. Before them, a lens for each of eight live versions was 70% of what the profile
could attribute in a release. Nearly a third of that went into the text of triggers for `STRICT` tables, of which the app has none.

## 20,000 versions

This is the plain traffic's app, with eight versions live. The run was stopped at version 18,755 for lack of time. A script then started the same
nodes again, and made the same releases and measurements, so the last column is not the command's own. Its restart is the one at 18,755.

| Version | 200 | 2,000 | 20,000 |
| --- | --- | --- | --- |
| The CPU of a release | 27 ms | 20 ms | 23 ms |
| The CPU of a create | 7.3 ms | 4.7 ms | 6.5 ms |
| The gets of a cold read of the past | 5 | 5 | 2 |
| The CPU of an edge's restart | 0.09 s | 0.27 s | 0.72 s |

## What is left

- A release of 127 tables still takes over 100 ms. It builds the whole schema in scratch databases, works out every table's storage, and after a drop
  or a rename parses the schema for each live version. So it also grows with the live versions of an app that retires none.
- Every group still holds every app's versions. Holding only the rules would now save 0.3 to 3 KB a version, but a first create or a move
  would have to fetch them all, and the lake would need another way to get those of an app with no databases.
- An edge reads all of its groups' versions as it starts, and a node's first release reads all of the app's from the catalog. The lake's index has an
  entry for each.
- A diff, restore or fork fetches all of an app's packs. A few rare paths decode every version: a release that uses a dropped
  name again, a row's history, and a query of changes whose lower bound is no constant.
