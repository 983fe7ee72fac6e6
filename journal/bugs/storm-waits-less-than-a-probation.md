# Two seeds of the Raft storm timed out

- **Found by:** a run of seeds beyond CI's, at 519 and 2856.
- **Cause:** The test was wrong. It gave the first member 34 s to lead again, while a node that was slow twice is passed over for
  60 s, as the manual says. The group served all along.
- **Fix:** Everything else must still be settled in that time. Only if each member that is passed over is on probation does the
  test wait 30 s more, and the first must then lead.
- **Test:** `a_first_member_on_its_longest_probation_leads_again_afterwards` runs both seeds.
