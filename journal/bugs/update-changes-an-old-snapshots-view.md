# The update from 0.4.0 changes a view's answer at an old snapshot

- **Found by:** an independent tester, which was a model.
- **How it shows:** A view over a stored column whose formula was staged has one sum at a node of 0.4.0, and another at a newer one.
- **Cause:** [The fix of that sum](analysts-use-one-versions-rules.md) applies at every snapshot.
- **Not fixed:** The old answer was wrong, and keeping it would keep that bug for all of retention.
