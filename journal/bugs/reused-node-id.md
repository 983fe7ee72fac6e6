# `init` gave a new edge the id of one that had been taken out of the file

**Found by** the tester of membership.

**How it showed.** Two members of a group shared a machine, and its loss lost writes:
`loss_reused_node_id_seats_two_members_on_one_machine`.

**Cause.** `init` looked for the highest id only in the file, and `cluster add` revived the catalog's row with the old
host.

**Fix.** `init` also looks at the certificates in the keys folder, and passes over the names that removed nodes may
have had. `cluster add` refuses a node that has a drained one's id and another host, region or role. The driver keeps
the catalog's hosts equal to those that the nodes were started with.

**Data that it reached.** The driver corrects the host, and placement then moves the members apart.

**Cost.** None.

**Test.** The case.
