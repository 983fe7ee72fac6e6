# A database stayed sealed at its former home for good

**Found by** the tester of edges.

**How it showed.** The old home missed the end of a move, and the new one was evacuated. The old region then refused
that database: `stop_evacuation_strands_database_at_its_former_home`.

**Cause.** The database's next move struck out the row that kept the target from retiring, so nobody was left to tell
the source.

**Fix.** Only the source's own answer strikes out a move, and no other source's move replaces its row. `status` names
a group whose target doesn't answer.

**Data that it reached.** The driver frees a copy that is sealed for a retired group, once the catalog shows the
database in a later epoch.

**Cost.** An evacuation doesn't end while a group that was moving a database into its region is down.

**Test.** The case.
