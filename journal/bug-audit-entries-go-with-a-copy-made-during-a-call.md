# Audit entries are lost with a copy of the catalog that was made during a call (open)

- **Found by:** the tester of the fixes of revocations and recovery.
- **Cause:** A node gives its entries back only if the catalog lacks the id of its last, and a call's start and outcome share one id.
- **Tried:** Nothing yet. The outcome should be compared too.
- **Case:** `loss_audit_entries_go_with_a_copy_made_during_a_call`, which rests on timing, and so is not in CI.
