# The serverless driver's calls joined a transaction whose `BEGIN` had thrown

**Found by** our tests of faults. [An independent reader](../beyond-any-server.md), which was a model, refuted the claim that no server could fix it.

**Cause.** The driver keeps the baton from a cursor's first line, though the rest of the reply is lost.

**Fix.** It then sends a lone `get_autocommit`. If the request before was a cursor that began the transaction, the gateway rolls that back first.
A leading zero in the transaction's URL says so, which older nodes read as the same number.

**Test.** "a write after a BEGIN that threw commits by itself" in `faults.test.js`.

**What failed.** The first version took a change of the transaction's id for a beginning, and an existing test showed that it rolled back a reader's.
