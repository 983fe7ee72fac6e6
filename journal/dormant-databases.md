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

## What was rejected

- Running each backfill and dropping the record if it changed nothing. That costs as much as the upgrade, and again at every release.
- Logging what was spared. That is the record which this saves.

## What is left

A database with one row in a table at stake is upgraded, even if no `WHERE` matches it. The first request to a spared one pays for all the releases that it slept through.
