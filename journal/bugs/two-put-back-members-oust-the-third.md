# Two members that were put back ousted the third's later writes

- **Found by:** Independent testers, which were models.
- **How it showed:** Databases answered without their acknowledged write.
- **Cause:** A majority decided against a history of which the lake had not heard.
- **Fix:** The lake [must know both](clocks-choose-between-two-histories.md).
- **Cost and limits:** One such stranger stops a restarting group until an operator empties it. A history that is serving, or that alone began again from a copy of the other, still prevails, and the loser is kept.
- **Tests:** `two_members_that_shipped_last_do_not_oust_one_of_which_the_lake_has_not_heard` and `two_members_from_before_a_first_shipment_do_not_oust_the_newest`.
