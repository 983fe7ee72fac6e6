# A reseed merges the two catalogs

**Problem.** A reseed kept one whole catalog, the later, and learnt only live databases and apps again. The other's audit trail and the past of its deleted databases were gone. That happened when
a cluster had started on empty folders before its backup was put in, and when a newer backup followed an older. A guess (a catalog that lists none of the store's databases is a newcomer) refused the first
case until `--yes` was given, and missed the second.

**Options.**

| Option | Why not |
| --- | --- |
| Refuse whenever the kept catalog lacks one of the store's databases | It also refuses a catalog that was only put back, which a reseed must mend |
| Let the backup's catalog win | The running groups have the other's apps and ids |
| Merge before the catalog is reseeded | A catalog that has stopped, or waits to be vouched for, takes no write |
| Merge every replaced copy at every reseed, with no note | It is stateless, but rebuilds one catalog for each earlier reseed, and brings back audit entries that were trimmed |
| Find the reseeds by scanning the catalog's log | That log has several records a second for the whole retention |

**Choice.** One catalog still goes on to describe nodes and groups. Audit entries and deleted databases have ids that are never given out twice, so the other's are added by union, and revocations by maximum.
The lake's replaced copy stays in its past, just before the reseed's record, so nothing need be noted beforehand. The lake walks back from one such record to the next through the row that names
the database's home, and stops at one that the table `merges` lists. So an interrupted merge is finished by the next reseed, and so is a loss that an earlier version's reseed caused, while it is retained.

Deleted databases are also listed from the lake's own log, since a database's records and the catalog's reach a backup apart.

What can't be merged is refused before anything changes, whatever `--yes` says: an app's name with two ids, a version that each history published, a database's id with two names, a group that the store
has ended and the cluster still uses, and a group that is in another region than the store has it in, if a database would be rebuilt there. A fresh start numbers groups by the names of
their regions, so the last takes only a region that was added later. The old guess saw only the first, and only for a newcomer. The databases of a group that only the cluster has ended are rebuilt in other groups, of their region if it has any.

If it is the home's catalog that is replaced, its rows go to the store before it is dropped, and are deleted there once merged. They were first kept in memory, and a reseed that died
or failed just then lost them (`loss_interrupted_reseed_forgets_the_homes_catalog`). The lake node's own disk would not do, as the next reseed may run on another.

A catalog that can't be read, and a write-off's losses, were [seen to later](bugs/reseed-gives-up-a-catalog-and-its-losses.md).

**Cost.** A reseed that replaces the lake's catalog rebuilds two of its tables, and makes one write for each 500 audit entries. One of a store that is behind lists every group's databases once more.
