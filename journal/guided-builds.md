# Guided builds, huge pages and link-time optimisation

## The problem

No function of an edge's loop is hot, and the same engine is four times as quick when it runs back to back. So we suspected the layout of the code. [An earlier trial](beats.md#outside-the-source) had left SQLite out.

## The runs

Five builds of `7968ebfc` served the real app side by side with `--variant`, three times, on a 32-core EPYC. CPU is the mean of the three, each with a standard error of about 0.5%. The host was busy during two, so the
latencies are from the third. The profile came from other seeds, clients and kinds of traffic.

| Build | µs a request at 2,000 writes a second | At 3,500 | Write median and p99 at 2,000, ms | At 3,500 |
| --- | --- | --- | --- | --- |
| Plain | 232 | 136 | 3.0, 14.0 | 5.7, 41 |
| Its code on huge pages | 231 | 136 | 3.0, 15.0 | 5.8, 43 |
| Thin link-time optimisation | 230 | 135 | 2.9, 13.6 | 6.5, 61 |
| Rust, guided by a profile | 222 | 134 | 2.2, 9.5 | 4.3, 27 |
| SQLite guided too, by clang | 220 | 135 | 2.2, 10.0 | 3.4, 21 |

The loops never slept at these rates, so their CPU for a request is just three cores over the rate. Quicker code shows as shorter turns instead. We had planned to judge by CPU, and would have missed the gain.

## What was chosen

`scripts/release` now guides SQLite as well, and every crate that a request passes through. It uses GCC's own profile for SQLite, so that a release needs no second C compiler. It no longer uses link-time optimisation, which gained
nothing that shows and made the build a third longer.

A stored profile would give `cargo build` the same gain. It would take 3 MB, and is keyed by names that change with any dependency or version. So it would go stale without a sign, and we still train at each release.
