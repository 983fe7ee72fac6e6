# SQLite's fixes since 3.55.0

SQLite's Git mirror has 448 commits from 3.55.0 (`65ceee7c97`) to `8e7abfd06f`, of 2 January 2027. A model sorted them by the files that
they change, read the start of the message of the 255 that touch the library, and read the changes of about 70. For most of those it wrote
SQL, and ran it on the amalgamation with our options, in defensive mode, under the address sanitizer. None of SQLite's tests was read or run.

A second model read the changes of the 77 that this left unsettled or open. Failing to show a fault doesn't rule it out, so each that SQL may
reach has a patch. That includes those which need damaged shadow tables, since a session that is loading writes them as given.

## Closed (63 commits)

The patches are in `crates/sqlite/c/faults`. See the bugs for [the first](bugs/sqlite-damages-memory-and-answers-wrongly.md) and [the rest](bugs/sqlite-loops-repeats-rows-and-skips-the-guard.md).

| Commits | Patch | Without it |
| --- | --- | --- |
| `5c0e98091a` | `deleted-overflow` | The heap is overwritten |
| `7c0e32e0b8` | `matchinfo-not` | A crash |
| `d2708a67f8` | `shadow-parent` | A crash |
| `fa46979a14` | `unique-recheck` | A unique value is stored twice |
| `e11b675743` | `fts5-vocab-pending` | Freed memory is read |
| `3504ed0197` | `fts5-ended-cursor` | Freed memory is read |
| `ed87e3c0f2` | `rtree-hidden-column` | A crash |
| `002622a2fd` | `aggregate-terms` | A dead stack frame is read |
| `2a027e28b7` | `sorter-long-header` | A comparison has no bound, and groups are split |
| `2f98790dd2` | `fts5-largest-page` | A search index is damaged. The commit also pads damaged records, which the patch doesn't |
| `e51167d4cd` | `copied-primary-key` | An index is damaged |
| `e1ad308b34` | `jsonb-of-edited-text` | An index is damaged |
| `5c4b77afb7` | `partial-index-constant` | A stale value is stored |
| `f4f1455ccf` | `compound-in-trigger` | A trigger loses rows |
| `8a76202d64` | `trigger-select-order` | A trigger fails to refuse a row |
| `f9cbbafe76` | `fts5-content-rowid` | Rows can't be read. We ignore the option where SQLite now refuses it, so that stored tables open |
| `f267477e45` | `window-skipped-rows` | Wrong sums |
| `ea1159b021` | `narrowed-distinct` | Rows are missed |
| `6230f180ee` | `narrowed-compound` | Rows are missed |
| `e3f7afeef6` | `pushed-into-compound` | Rows are missed |
| `3de9c7818b` `0ac7ab9596` `e886c70c57` | `aggregate-indexed-expression` | Wrong comparisons |
| `c9050970bd` | `correlated-types` | Wrong comparisons |
| `b1b913a4ec` | `ordered-by-in` | A wrong `min()` |
| `f2cdb6df7c` | `offset-past-compound` | A skipped row is given |
| `7e00283a92` | `shared-unordered-cte` | `ORDER BY` is ignored |
| `78f6968331` `d702588c9c` | `window-grouped-constant` | A right query is refused |
| `38a4bb5154` | `time-zone-alone` | A wrong time |
| `eb562fa8a7` | `weekday-exponent` | A wrong date |
| `bdb37f7f08` | `authorizer-left-off` | Adding a column to a STRICT table left the authorizer off if memory ran out |
| `7dbbf7021b` `7113a0429a` | `created-numeric` | CREATE TABLE AS declared a compound's column NUM, but didn't store its values so |
| `b3b5265ebf` | `explained-address` | EXPLAIN gave a virtual table's address in memory |
| `aaf3117a06` | `explained-temp-pragma` | EXPLAIN of a pragma used the temporary database without opening it |
| `d829805113` `f06e0df037` | `fts3-damaged-positions` | FTS3 overran its buffers when it merged damaged lists of positions |
| `a5414f962f` | `fts3-last-level` | Merging a damaged FTS3 index went on past its last level |
| `f2fdd38300` `2845f9e77b` | `fts3-truncated-segment` | Merging a damaged FTS3 segment could go round in circles, or past the end of its root |
| `a15b130777` | `fts5-cut-column` | FTS5 read past a damaged list that ends within a column's number |
| `50213e0d8d` | `fts5-endless-tokens` | With tokendata, FTS5 never got past a term of a damaged index |
| `028c36f0c9` `ba0c2b9d4a` `932afe8238` | `fts5-forged-cursor` | Any number could stand for an FTS5 cursor |
| `7e4e637d65` | `fts5-rank-function` | ORDER BY rank ran any function that the rank named |
| `42c971b623` | `fts5-returning` | RETURNING ran before a virtual table had chosen the rowid |
| `9191c5ff86` | `fts5-unordered-terms` | FTS5 read past a term when it merged a damaged segment whose terms were out of order |
| `7956863473` `ded758b759` | `full-join-in`, `full-join-in-list` | A list after IN, or a column behind an outer join or a grouping, took the USING column of a FULL JOIN for text |
| `31a332e001` | `huge-exponent` | A very long exponent wrapped around |
| `6aa7b4d277` | `indexed-subtype`, `indexed-virtual-subtype` | An index took a virtual column that had been computed while the new values were still JSON, which the stored ones don't show |
| `0b2dd115a6` `a1b17323b4` | `jsonb-escapes` | JSONB with a broken escape passed for valid, and became text that isn't JSON |
| `59a3e7b626` | `kept-index-entry` | An UPDATE kept an index's entry while its row was away, where the check of a foreign key found it |
| `b0034c7a2a` | `matchinfo-near` | matchinfo() counted the rows of a NEAR by the whole search, whose other parts stood on other rows |
| `75a566552a` | `rtree-shared-nodes` | Checking a damaged R*Tree followed each of the many paths to a node |
| `b95bb0a82c` `1f7aae0fce` | `using-unauthorized` | The authorizer wasn't asked about the columns that USING and NATURAL compare |
| `78835f8ea1` | `view-returning` | RETURNING saw a view's new values before their affinity |
| `68e375825d` `7222639ba0` | `window-aggregate-subtype` | Beside a window function, an aggregate's JSON became text |

## Patched, though no SQL of ours showed the fault (22 commits)

**No test fails without these.** Some were tried by a few written queries, and some only read. About 650 generated scripts of FTS4 searches, FTS5
transactions and joins gave the same answers with and without them, under the sanitizer and SQLite's assertions.

| Commits | Patch | What SQLite's change says |
| --- | --- | --- |
| `1be711c5ad` | `json-each-argument` | json_each() went on reading an argument that had been freed |
| `7d7f091dde` | `json-each-path` | json_each() went on with a path for which memory had run out |
| `6b6d055621` | `snippet-freed-list` | snippet() kept a list of positions that a later phrase had freed |
| `775866a8b0` | `fts5-nested-flush` | A statement that FTS5 ran to flush its index could start another flush |
| `106755d116` | `fts5-ranked-flush` | A search by rank kept reading segments that a flush had merged away |
| `ef6e3bae4e` | `fts5-own-content` | FTS5 could be entered again through its own content, by a statement that was already prepared |
| `56383a8608` | `or-before-right-join` | An OR of the WHERE clause narrowed a table on the left of a RIGHT JOIN |
| `49141bf22b` | `subquery-under-or` | A subquery went unnoticed under COLLATE or in a view's column, and was copied into each arm of an OR |
| `bb8de29007` | `reversed-window` | PRAGMA reverse_unordered_selects reversed the rows that a window had sorted |
| `be3b193003` | `real-of-detached-blob` | Reading a blob as a real crashed if the value had no connection |
| `2e21a28e8d` | `fts5-scanned-pending` | FTS5 added to a pending list that a scan had closed, and then read past its end |
| `b9551f9346` | `fts4-ended-phrase` | FTS4 merged deferred tokens into a phrase that had no more rows |
| `16f67c7617` | `fts5-ended-token` | With tokendata, FTS5 merged the positions of a token that had no more rows |
| `762f91df87` | `revisited-row` | A cursor kept an earlier order to stay in place after it had written, and so met a row twice |
| `8bbdd9195a` | `released-twice` | A virtual table was told to release or roll back a savepoint that it no longer had |
| `75f378385c` | `put-off-reset` | A schema stayed half made if a virtual table's constructor put off its reset |
| `152da2a612` `8a7ca3df4f` | `fts-huge-lists` | The size of a merged full-text list overflowed at 2 GiB |
| `d49f9d696e` | `rtree-deepest-root` | A damaged R*Tree could grow deeper than its cursors have room for |
| `624cd843d5` | `fts5-cut-size` | FTS5 read past a damaged record of a row's sizes |
| `3273491cf1` | `fts5-unindexed-token` | With tokendata, FTS5 crashed on a word that its content had and its index lacked |
| `81b41808b8` | `matchinfo-cut-totals` | matchinfo() read past a damaged record of totals |

## Taken in part, or not at all (8 commits)

| Commits | What is left, and why |
| --- | --- |
| `002a9ab0b6` | A `STRICT` table takes -0.0 as 0 (`strict-negative-zero`). In any other integer column it stays a real, which equals 0 (`open/negative-zero.sql`). Stored rows and defaults have such values, and a rebuild or a replay would convert them with no record of it. That needs a rule by release, which was not tried |
| `87c8959469` | FTS5's `categories` can't leave out CJK or Hangul letters (`open/fts5-categories.sql`). SQLite's fix damages each existing index with that option until it is rebuilt |
| `9aabaa0b51` `108dfc9535` | `*` over a join in parentheses can give a `USING` column twice (`open/nested-using.sql`). Our patch was undone, since stored views and triggers that fitted those columns then failed |
| `755bcffdef` | An FTS5 search by `IN` repeats a row that matches several values (`open/fts5-in.sql`). Our patch joined them into one search, and was undone: that took time by the square of their number, and couldn't be stopped. SQLite's refusal would end searches that work today |
| `9c488afe63` | `printf()` rounds twice at 15 or 16 digits (`open/rounded-twice.sql`). Our patch was undone, since it also changed `'%.4f'` of 12.00305, so stored indexes missed rows and the past changed |
| `6983525cf6` `1a469a8339` | An index no longer turns a virtual column's JSON into text (`virtual-column-subtype`). SQLite also makes it text behind a flattened view. That is left out, as it would change answers that programs have now |

## Ruled out by reading the change (15 commits)

| Commits | Why |
| --- | --- |
| `318e80e8f8` `f75ea82a78` | They bound deep formulas and copied aliases. Our bounds on stack and memory hold at every allocation. The first has a test, and the second got `TOO_LARGE` on a cluster |
| `4662307d73` `29f99a5519` | They need a literal over the limit on a value, and a statement's limit is no higher |
| `6130609221` `24f9179e0f` | They need a statement or a blob that is paused while another resets the schema. We run each to its end |
| `416d42edbc` | It needs a module that runs SQL as it disconnects, and ours don't |
| `9e52a0fed8` `77ede97d6c` | An assertion, and a count of errors that no known input overflows |
| `57f94885e1` | UTF-16 |
| `18732db90e` | A padded real in a fixed buffer. SQL's `printf()` uses none |
| `23f753e3a0` | The first window's unknown base is ignored. Refusing it would keep a stored view from loading |
| `36b10ecd20` | `integrity_check` can miss a damaged list of free pages, which SQL can't make |
| `b44d57ea37` `5f020403f0` | They keep a file's author from virtual tables that only its reader may use. Here both are the same tenant |

## Judged out of reach (75 commits)

Most of these were judged by their message alone.

| Commits | What they need |
| --- | --- |
| `e6289517ea` `cd338e8224` `94a8a87de6` `ccb8b1e0c4` `a82bb007ec` `cef6400a17` `e02ce9036f` `2148d75e39` `41c2195238` `3c9c9aea07` `cff504ad57` `d735a86b1a` `acebb1be43` `029446353f` `b99c7b6b82` `02256fd631` `2f7172e8d4` `15644ae94d` `bc35c61923` `b615d93a3b` `034c950a6c` `534d945ddb` `0c13811d81` `d30fb6519c` | They need damaged pages, journals or schema rows. An import sends statements, so such a file meets only the command that reads it |
| `a08e08a7c6` `22f73a3bbd` `340a9facb4` `4d0c23823d` `ae13b2c84a` `b0bd9841a5` `66878eef24` | UTF-16, which no client can choose |
| `59a1f0f6e2` | Large pages, which no client can choose |
| `f60106aeb0` `0afe1dadf8` | Plans that need statistics. `ANALYZE` is ignored, and an import leaves them out. Seven queries didn't show the second |
| `cb28ed859d` `cf4fce1aa0` `92981fe75a` `0bbd1eab4c` `3f88284fe6` `096bf34232` `4358475a24` `3ecd3abd86` `b0d4935f64` `3e50b3e1c4` `9f59d9e232` | Locks, mapping, journal settings and the shared cache, which no client controls |
| `31a283aec8` `24269087d3` `50453c025c` `66d1cb3e7c` `6efc9f7d6d` `d673c955f1` `974f0c66d7` `b00895490b` | An authorizer that says to ignore. The guard does so only for pragmas and `ANALYZE` |
| `d5745949f2` `6e5523c7d5` `ddce6cc07a` `2c52abc684` `f600b792d8` `d8d4d157fc` `af745ea8f0` `703c820a7b` `6f969cc9a2` `a6b9fe7e12` `c0c8f1b3a9` `4a1ebca347` | An application's own function or virtual table that runs SQL |
| `64d79a5962` `c6a90bf0f2` `a080e2a089` `9ae3aa16cc` `d26214a6fe` | Calls of the C interface |
| `f8cf1de55f` `8822306465` `0b96c84db6` `d277650deb` `8e7abfd06f` | Sessions, `percentile()`, `sqlite_dbpage`, `sandbox()` and virtual tables that take a `LIMIT`, which our options don't ask for |

## No fault of ours to close (265 commits)

| Commits | What they are |
| --- | --- |
| `2da5f5152a` `e29d448fbf` `64d7554ec6` `26f2c753ba` `b9f1efea05` `f95832f6c2` `ff8c3ccacb` `38e34e98a8` `cd088eab33` `d0f9199c95` `994d594558` `e524460b1b` `60a897a536` `ca41026ae1` `eb1e19b3f4` `4739a1f474` `e6f06a2470` `8e6c3d1bda` `693d3460f9` `01d2ef3cb6` `a736bec9f0` `13c5b8269a` `453b6dfb15` `6b16c63e9d` `a78bc045ac` `d6a1a5e15e` `5ba3b96f52` `627e9629ad` `8ddcf3bba1` `e67c7792bf` `80108e713f` `3dd3417a3f` `c6a8d20cb0` `8a88ac7d2e` `19f00334ff` `825ba8f912` `a826a6286f` `fdf99f4a67` `a2d3a06516` `bc4113da05` `88f5e5b1e6` `7b6da2b6c0` `aa57340633` `3c2769d5d0` `5f0981a003` `0587294875` `da45bc643c` `8aa7567448` `bfbc9554c0` `ad7e236b4c` `50efbc56e6` `b4a0f8e0d1` `ffcf825665` | Speed, features, comments, warnings and hardening, by their message |
| `e82aba8598` `1e167bc690` `d146e62996` `0fe0bc3d25` `8d5259a7be` `3cfcc53740` `52919068c2` `2ac0b13778` `f88870b9f8` `07d717b6f7` `fcd110ab61` `077dcbfba7` `195a22d96d` `376e975869` `1f2d4caef6` `9550d6bffe` `092a34e354` `96a02d7f7f` `13564803ce` | Merges of commits that are listed here |
| `fe794b0b52` `c9e5e6e186` `40ef50378c` `6c1c6d1ce5` `e1e9d3863b` `9b893f9fe3` `2f579139c2` `769b31584b` `dc5ef7703e` `72f5e7b6b4` `86b64a76d4` `6b4ea0ab04` `72832aa47c` `b4925aaab2` `eef425563c` `8fc2793ac0` `c995429eb5` `dd25c7c91c` `d64c32ffd3` `2c0e3ca45f` `7821950971` `3e11a820fd` `1827d154ea` `0df8a197ec` `cde531c7ab` `d57e4bd8d8` `3f9ab1a7f3` `cedcd0b9f2` `51bbafa1e9` `dba2ea50ac` `28836e00ce` `e6bf49baec` `c51570b90a` `2c1939148a` `c6b2016a12` `83b206f953` `7e0056d1d8` `909d1a78f4` `befc4fb04c` `26563c31ce` `bdef307354` `1f29cf5331` `4039e31d60` `692231bea1` `2bd2677e10` `022ecffafe` `6be3780b1e` `aff9621db7` `913cbd4b98` `78a3a3bfe7` `87b88535e7` `45bddf4894` `1b550c8d96` `0cddab9165` `955b13ca6d` `fb12731cf3` `a40d44418e` `28ef30f156` `c9856adfa0` `e8e9b64a1d` `4cef81990a` `da497a3554` `046542dce1` `3a982e875c` `0079ba8eff` `79cb568b77` `b2bec9f123` `dbda4be29b` `ce4952a1be` `84948544b6` `b6aa64b9b0` `b11a745876` `0c3bdc2d2e` `1a9b3ecc76` `8a1d77e8ea` `363ad15e26` `f5353f6cae` `907dee413f` `d8cde98085` `37a65cefd8` `50502b347d` `3e9be231a0` `b9aa7cd007` `f852030619` `9e75975001` `6697db0d91` `bac8282926` `209766cb5a` `1264389f14` `d2ac64c0dc` `40e8349724` `99c8387f8c` `633f80560a` `9a90a4467b` `e43167d721` `ab393d0230` `49c31d4461` `9598b32552` `16727f122f` `1c34d586a7` `cecd2363bd` `3a695c28ed` `cf1d625afa` `60308fedc0` `26cc5f03ab` `4f2185f595` `5915bdd2c4` `89c0bd2fc8` `e7df4ab25e` `27b37bc52e` `8fb239e5e2` `90919d6da7` `bc0ada290a` `4c7e4453d4` `81b8a8819b` `f0ab268cc5` `b67e86f730` `7c44f5bb7d` `ae381e0ed0` `5ee6da8cd9` `64956b2c4c` `c1ef106585` `b74c1ab96a` `59e663993f` `ecd9d4eb43` `ec12730a36` `b9959ed295` `5b49ecd40d` `42ef58b840` `3698270116` `fdce23bf10` `8fe4b6be6b` `7b897250c9` `e566a80857` `30ac372844` `5966891a24` `8960831e63` `6289b69ffb` `4d53a16058` `0cca480f43` `cfac330965` `138ab56e7c` `24abe16dba` `61f07096c5` `8b7c885564` `bffc8769b9` `12afef887d` `899de1b1d2` `5ed6b28521` `987b359af1` `bf88bc52ab` `d02fea408b` `ce236434d4` `9c1e089b8b` `3174078715` `2c8d0fd808` `fa264d4283` `d7e6ebceba` `2e26e495a8` `e94f6730bb` `5102cbbdc9` `f940917a64` `d76e2e6cc0` `7879e40170` `49c77146d4` `9b57a0f564` `b73a83e4fd` `64562cb798` `6e5e94761d` `aa424cf5dc` `f3e71ef8f9` `28a118796a` `b4ff217138` `541b9f8330` `428511752d` `f0d576122d` `cecd03890f` `b48e54e42b` `f54c6a86df` `2a3587ec94` `58c0d74a7e` `5bd24afc45` `89cdca21b2` `5606ba5a2f` `5836debf61` `daf60c0cbb` `e412bc1207` `064d418bd3` `88fd71eb71` `424241db7a` `29779ffc2b` `4dfab52ccc` `c687692b78` | They change only tests, tools, build files, bindings or parts that we don't compile |
