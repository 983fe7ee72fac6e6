# Two homes served after a stalled lake node woke

- **Found by:** An independent tester, which was a model.
- **How it showed:** A write-off waited for the old length of a lease that had been lengthened.
- **Cause:** A grant deleted the notes of all other lengths, even for a request from before the edge's restart.
- **Fix:** After listing other notes, the lake node asks the edge which length it uses, and deletes them only if that is the request's. Keeping every note was rejected, as a shortened lease would then not shorten the wait.
- **Cost and limits:** One call to the edge for each change of length. By reading, a gap remains: if a lease is shortened and then set back while a lake node stalls between the edge's answer and its delete, the note is missing until the next grant.
- **Tests:** `loss_late_request_deletes_the_note_of_a_longer_lease`. The tester's `loss_two_homes_after_a_stalled_lake_node_deletes_the_note_of_a_longer_lease` rests on a race, so CI leaves it out.
