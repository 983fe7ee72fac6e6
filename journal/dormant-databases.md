# Sparing dormant databases

## The problem

The sweep gave every idle database an upgrade and a record for each release that changes rows. Most of a fleet is trials that nobody has opened for months,
and most of their tables are empty.

## The decision

- A release has *stakes*: the tables in which a database must have a row for the upgrade to change one, or to fail on one. They are those that its statements read or write,
  those that get a default, and those that get a rule. A release that inserts, withdraws, changes a formula or writes through a view has none that can be listed, and reaches everyone.
- A worker reads the root page of each such table. If all are empty, the database stays at its version, with no record. The lake then has exactly the rows that the upgrade would leave.
- The leader remembers that in memory, by the database's LSN and the number of tables at stake. Stakes only grow, so a later release that adds none costs no read. A new leader looks again.
- Only a database with no write for an hour is spared. One in daily use would otherwise pay for the releases at its next request.
- Nothing is spared during a rollout, whose purpose is to try the version.
- Groups report how many they have spared, so `status` doesn't call those behind.

The tests are `a_database_has_no_stake_in_a_release…` in the engine, and the scenario `a_dormant_database_gets_no_record…`. `tidewater bench --sweep N --dormant` times it.

## Figures

One run each of `tidewater bench --sweep 1000 --releases 40`, with the `quick` profile on a busy machine, before edges had several loops. A release came every 2.2 s, so the sweep had as much to do
in a second as in a full group, but the edge took eight times as many releases. The cores are the whole edge's.

| | Most releases behind | Cores | A first request, median and slowest of 20 |
| --- | --- | --- | --- |
| Every backfill changes a row | 2 | 0.22 | 1.1 and 24 ms |
| `--dormant` | None needs a sweep | 0.12 | 4.4 and 399 ms |

The targets are 3 behind, a fifth of a core and 10 ms, for 8,333 databases and 100 releases. That size was not run. The slowest request is probably the first to wake, which works out the surveys for all the others.

## What was rejected

- Running each backfill and dropping the record if it changed nothing. That costs as much as the upgrade, and again at every release.
- Logging what was spared. That is the record which this saves.

## What is left

A database with one row in a table at stake is upgraded, even if no `WHERE` matches it. The first request to a spared one pays for all the releases that it slept through.
