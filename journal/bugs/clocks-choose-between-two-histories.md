# Clocks chose between two histories of which neither served

- **How it showed:** After a restore to before a time of fast clocks, one folder from that time ousted the other two members if they
  restarted with it. Their last writes were lost.
- **Cause:** If two members had both committed since their fork and neither served, the later time of vouching won.
- **Fix:** No time is compared. If only one side has begun again since the fork and been vouched for, it was started from a copy of the
  other, and is the later. If both have, the logs are symmetrical and only a third party can know. So `head` lists each group's last four
  incarnations in the order of their first shipments. Members in dispute ignore each other, and each asks a lake node, since they may have no
  leader. The side with the last incarnation in a freshly read `head` wins. Otherwise both stay whole, and `status` names them.
- **The lake alone is not enough** against a history that it has never heard of. That one may have been lost with the store, as here, or may have
  begun on an operator's word during an outage. So the named side must then also hold a majority, or a member that never stopped.
  A wrong choice now takes a lake that missed the later history and most members put back, together.
- **If the lake has heard of neither,** a side wins if it alone has a member that never stopped, or a majority and the word of a lake node that had
  just read `head`. Such a history ships within about a second, so to be wrong it must have ended or lost the store in that second. One that was vouched for in any other way
  may have served unheard for days, so its majority decides nothing (`loss_two_images_from_an_outage_of_the_store_oust_the_newest`). The simulation has no operator who settles disputes.
- **Not taken:** Snapshot ids as a logical clock, since they jump by the wall clock after a restore. The majority alone, as two old disks
  would erase the one that is right. The lake's marks, which are times, and which an idle group never moves. Always asking an
  operator, which would stop a group at every return of a stranger during a restart.
- **Data that it reached:** None is known. No published version had incarnations.
- **Cost:** Up to 40 bytes for each group in `head`, 10 in each shipment, and one more shipment in each term of the catalog. While the store is out
  of reach, or if the later history began on an operator's word and never shipped, such a group waits where right clocks used to settle it.
- **Tests:** `loss_member_from_a_time_of_fast_clocks_ousts_two_that_restart`,
  `the_lake_and_no_clock_chooses_between_two_histories_of_which_neither_serves` and
  `a_lake_that_missed_the_later_history_leaves_the_choice_to_an_operator`. The simulation lives some lost histories an hour ahead, and
  catches the planted bug `guess-the-later-history`.
