# Audit entries were lost with a copy of the catalog that was made during a call

- **Found by:** the tester of the fixes of revocations and recovery.
- **Cause:** A node gave its entries back only if the catalog lacked the id of its last, and a call's start and outcome share one id.
- **Not taken:** Comparing the outcome too. Each entry is on two nodes, so the other may already have given back the last one, and not those before it.
  A node also never repeated twice in a row.
- **Fix:** Each hand-over sets the node's stamp in the same transaction, but only if the catalog has its last stamp. A node that finds an older
  one gives all its entries again.
- **Data that it reached:** A node that still has the entries gives them again when it restarts.
- **Cost:** One more row in the catalog's `audit` for each node, written with each hand-over.
- **Tests:** `loss_audit_entries_go_with_a_copy_made_while_a_fork_waits`. The first case,
  `loss_audit_entries_go_with_a_copy_made_during_a_call`, holds too, but rests on timing and is run by hand.
