# One tenant pushed everybody's entries out of the audit trail

Found by the tester of the manual's caveats. Cases: `access/loss_tenant_pushes_others_reads_out_of_the_trail`.

**How it showed.** A read-only token's reads of its own past removed the record of who had read another database.

**Cause.** The trail kept the newest entries of each action, whoever made them.

**Fix.** Each kind of token has room of its own, and within a tenants' kind the entries of a scope that has over a tenth
go first. Equal shares for all scopes were rejected: with two million tenants they would drop yesterday's reads by
support and keep a tenant's from last year.

**Data.** Dropped entries are still in the nodes' logs.

**Cost.** The trail can hold several times as many entries, and trimming sorts an action's entries once a minute when it
is full.

**Tests.** The case.
