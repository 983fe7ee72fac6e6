# A slow write committed after its version was withdrawn

**Found by** an independent tester, a model, as a lead. **Case:** `homes/wrong_slow_write_commits_after_its_version_was_withdrawn`,
which fails on 0.4.0. It rests on timing, so CI doesn't run it.

**Cause.** The last check before a commit looked for a retirement and a lock, and not for a withdrawal.

**Fix.** It looks for all three. It costs nothing.
