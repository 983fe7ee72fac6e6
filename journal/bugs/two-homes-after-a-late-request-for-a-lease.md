# Two homes served after a stalled lake node woke

- **Found by:** An independent tester, which was a model.
- **How it showed:** A write-off waited for the old length of a lease that had been lengthened.
- **Cause:** A grant deleted the notes of all other lengths, even for a request from before the edge's restart.
- **Fix:** After listing other notes, the lake node asks the edge which length it uses, and deletes them only if that is the request's. Keeping every note was rejected, as a shortened lease would then not shorten the wait.
- **Cost and limits:** One call to the edge for each change of length. A gap remained at first: a lease could be shortened and then set back while a lake node stalled between the edge's answer and its delete. That node then deleted the note in force.
  0.4.1 closed it: a grant that finds another length also notes its own under a new, random name, which no earlier delete can name. The stalled node put its note before it asked the edge, so the later grant always finds it.
- **Tests:** `loss_late_request_deletes_the_note_of_a_longer_lease`. The tester's `loss_two_homes_after_a_stalled_lake_node_deletes_the_note_of_a_longer_lease` rests on a race, so CI leaves it out.
