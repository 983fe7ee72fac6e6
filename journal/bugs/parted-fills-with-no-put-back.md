# `parted/` fills with no put-back (open)

- **Found by:** An independent tester, which was a model.
- **How it showed:** A leader that returned after being declared dead set sound replicas aside. So did a member that missed elections in an outage of the lake.
- **Cause:** `History::may_have_acknowledged` holds for any tail that no later leader of its incarnation has passed, and `Incarnation::child` forgets the middle of a run of ancestors that nobody vouched for.
- **Fix:** None was tried. Both rules guard acknowledged writes, and there is no short argument that a looser one is safe. The manual says when it happens.
- **Cost and limits:** A copy, and a folder that holds up erasures until an operator deletes it.
- **Tests:** The two `..._fills_parted` cases, in `OPEN_BUGS`.
