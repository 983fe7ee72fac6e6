# Reseeding many groups

## The problem

A reseed gave each group its turn in order. A turn waits for up to three of the lake's commits and two elections, and makes about ten calls to the group. That was
seconds for a region of six groups. With [two groups for each loop](many-groups.md), a region has 48, and 17 cases ran out of time with 96.

## What may go together

A turn's reasoning is about one database at a time: which group has its latest copy, and whose buffer continues the lake's log. It is right in any order of groups, but not when two
turns interleave. Say a database has moved, and its old group decides to keep its buffered records. If the new group writes a reseed's record just then, those records no longer follow the lake's last.

| Option | For | Against |
| --- | --- | --- |
| Run all turns at once, on state behind a lock | The least waiting | That race, and every decision in a turn would need a new proof |
| Decide in order, and only wait together | One state | Deciding also calls the group, across regions. It needs the same test for shared databases |
| **Stop a batch, then run together the turns that share no database** | A turn's code is unchanged | Groups that share one still go in order, and wait while they are stopped |

We built only the last. A group's databases are those that it holds or has buffered once it has stopped, and those that the survey, the catalog or the lake place there.
Each turn takes their entries out of the survey's maps, and gives them back. So it also no longer scans every database of the cluster. A group that is about to retire goes alone, since others ask it questions.

A batch has up to 32 groups and 4,096 databases. The second bound is for clients: groups that are compared together share the lake node's threads, so each stays stopped for longer.
At most 512 databases' records are in memory, where it was 128.

The survey, the search for clashes and a write-off's unsealing also ask 32 groups at a time. The search for a moving database asked all groups forwards and then backwards. It now asks them
in two rounds. The order never mattered: a database that slips through the first round has arrived before the second.

## Figures

Two regions, 100 ms apart, had 48 groups and 96 databases, and the store was put back. The builds ran alternately. The machine had a load of 100 to 400, and the new build was a debug build
where the old was a release build, so the times show only the size of the gain. We did not measure each change by itself.

| | Before | After |
| --- | --- | --- |
| The reseed, in seconds | 227, 251, 243 | 24, 56, 26 |
| Snapshots that hold the 48 groups' records | 48 | 4 |

`stop_reseed_takes_many_groups_one_at_a_time` counts those snapshots. Its first version passed without the change, because it counted the catalog among the groups.

We ran 66 cases on reseeds once with eight loops on each edge, and 65 held. `loss_reseed_drops_a_write_offs_list_of_losses` is refused there, with or without this change. Its second cluster
has a region less than its backup, and with that many groups it gives the id of a written-off group to a live one.
