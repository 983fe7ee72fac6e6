# A quicker CI

## Problem

CI took 41 to 55 minutes on 32 cores, so it was run about once for a landing.

## Where the time went

| Finding | Change |
| --- | --- |
| `cargo test` ran one test binary at a time, with four cores for each test. Timed one by one, 965 cluster tests took 11,720 s and used 4,049 s of CPU, a third of a core each | nextest runs one test for each core, across all binaries, the longest first. Those that judge times get three |
| The lints, the sanitizers and MinIO came one after another | They run beside the build and the tests, in build folders of their own |
| `analytics` took over four minutes to compile, while the other cores idled. One unit of code generation had 76 MB of bitcode, where the next had 18. About fifty visitors each had a copy of `sqlparser`'s walk | `analytics/src/walk.rs` hides every visitor behind one type. Its gain alone wasn't timed on a quiet machine |

Was it safe to give tests less? The whole suite of 1,836 passed with 14 at once, on a machine whose load was 50 to 60.

## Result

From a fresh clone of `0178daca` on 32 cores, with packages' downloads cached, `.ci/run` took 16.5 minutes and 212 CPU-minutes. The tests' build
took 6.6 minutes, and the 2,040 tests 9.7. All else ended within those. The check of the promises ran on the same machine during the tests. Two cores
were not tried.

## What was left

- DataFusion's default features can't be dropped, since `datafusion-distributed` turns them on again.
- Checking `analytics` takes about a minute on one core. The compiler's own profile puts 37 s of that in six `async_trait` methods, such as
  `on_sync` and `on_parse`, probably where it proves again that `sqlparser`'s syntax tree is `Send`. Hiding the tree behind a trait object should save that.
- The simulation first catches the planted bug `skip-the-floor` at about seed 2,270, so that one test takes minutes.
- `analytics` still uses `moka`, and the other crates two versions of `quick_cache`.
