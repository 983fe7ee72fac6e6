# Clocks chose between two histories of which neither served

- **How it showed:** After a restore to before a time of fast clocks, one folder from that time ousted the other two members if they
  restarted with it. Their last writes were lost.
- **Cause:** If two members had both committed since their fork and neither served, the later time of vouching won.
- **Fix:** No time is compared. If only one side has begun again since the fork and been vouched for, it was started from a copy of the
  other, and is the later. If both have, the logs are symmetrical and only a third party can know. So `head` lists each group's last four
  incarnations in the order of their first shipments. Members in dispute ignore each other, and each asks a lake node, since they may have no
  leader. If a freshly read `head` lists both sides, the one that shipped last wins. Otherwise both stay whole, and `status` names them.
- **A majority was tried as the judge** against a history that the lake has not heard of, and lost writes in three ways. Two images from an outage of
  the store erased the third member's later history. Once that was barred, two from the second before a first shipment did. Holding writes until that shipment
  would not have helped, since two from after it did the same, if the later history began during an outage. To every node, each of these looks just like one stranger
  who returns to a restarting group. So all such rules are gone, and that stranger now stops the group until an operator empties it, as the simulation's does.
- **Not taken:** Snapshot ids as a logical clock, since they jump by the wall clock after a restore. The majority alone, as two old disks
  would erase the one that is right. The lake's marks, which are times, and which an idle group never moves. Always asking an
  operator, which would stop a group at every return of a stranger during a restart.
- **Data that it reached:** None is known. No published version had incarnations.
- **Cost:** Up to 40 bytes for each group in `head`, 10 in each shipment, and one more shipment in each term of the catalog. While the store is out
  of reach, or if either history never shipped or was lost with the store, such a group waits where right clocks used to settle it.
- **Tests:** `loss_member_from_a_time_of_fast_clocks_ousts_two_that_restart`,
  `the_lake_and_no_clock_chooses_between_two_histories_of_which_neither_serves`, `two_members_from_before_a_first_shipment_do_not_oust_the_newest`,
  `two_members_that_shipped_last_do_not_oust_one_of_which_the_lake_has_not_heard` and
  `a_lake_that_missed_either_history_leaves_the_choice_to_an_operator`. The simulation lives some lost histories an hour ahead, and
  catches the planted bug `guess-the-later-history`.
