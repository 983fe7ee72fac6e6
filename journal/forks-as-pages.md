# Forks that go as pages

## The problem

A fork built its moment on a lake node, read every row back as SQL, and had the new home run that. The home built each index a second time, in transactions whose random
keys touched most of its pages again and again. The lake then took all the rows from the log, and read them once more to give them to the app's tables.

## The decision

- The lake node sends the file's pages, by `GroupCall::Fill`. The home logs them as it does a [large upgrade's](large-upgrades.md), and one small item swaps them in. No new kind of log item was needed.
- Each reply says how many pages the home has. So a call can be repeated, a new leader carries on, and a copy that moves starts again.
- Meanwhile the node reads the rows from the same file, and stores them as parts of the record that [completes the copy](whole-copies.md). Nothing is visible before that record.
- History builds a large table in a plain file, where SQLite keeps its indexes' pages at hand. That serves every read of a large past.
- A small fork still goes as SQL, which lays out its schema as the app's other databases have it, so it shares their connections. So does one whose unique key history had to loosen, so that the home refuses its rows.
- It needs cluster version 4.

The case is `promise_large_fork_goes_as_pages…`, and the scenario `a_copy_takes_its_pages_once…` has the repeats, a restart and a move. `tidewater bench --fork MB` times it.

## Figures

`tidewater bench --fork 300` forks 311 MB. That took 35.2 s and 42.7 s of all nodes' CPU before, and takes 12.0 and 16.3 now. Those are single runs, side by side on a busy machine, with the `quick` profile, which
doesn't optimise `history`. The target of 20 s for 1 GB is not shown: that size was not run, and this rate would miss it.

## What was rejected

- Copying the pages from the source's home. That serves only the present, and a fork is mostly of the past.

## What is left

Imports and large restores still go as SQL.
