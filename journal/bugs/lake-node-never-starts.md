# A lake node neither started nor exited

- **Found by:** the review of 0.3.0, and the tester of caveats.
- **How it showed:** A store that failed one put in twenty, left one request unanswered, denied deletes or lists, or
  held a stranger's key with `//`, kept it from serving.
- **Cases:** In `crashes`: `stop_lake_node_cannot_start_while_some_puts_fail`,
  `stop_lake_node_cannot_start_while_some_replies_are_lost`, `stop_lake_node_probes_for_ever_if_deletes_are_denied`,
  `stop_lake_node_waits_for_ever_if_lists_are_denied`, `stop_unanswered_list_holds_up_lake_node`,
  `stop_unanswered_put_holds_up_lake_node`,
  `stop_key_with_two_slashes_keeps_lake_node_from_starting`.
- **Cause:** The probe needed every one of its puts to be answered, and waited three minutes for each. A refused
  delete has no status, so it looked like an outage. The list of revocations was tried for ever. The library fails a
  listing that has a key which it can't name.
- **Fix:** Up to half of a race may fail or time out, and a read tells whether one of those won. Refused deletes and
  lists end the node with the cause. Each page of any listing has 20 s, and is cleared of such keys before the library
  reads it.
- **Data that it reached:** None was harmed.
- **Cost:** None.
- **Tests:** The cases, and `listing.rs` in `store`.
