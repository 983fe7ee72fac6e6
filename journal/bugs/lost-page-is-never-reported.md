# A page that no member had was never reported

- **Found by:** the tester of caveats.
- **How it showed:** Its reads were told to try again for good, while `status` said that all was well.
- **Cases:** `stop_page_lost_on_two_members_is_never_mended_or_reported`.
- **Cause:** A leader asked its peers for ever, and told nobody.
- **Fix:** After 10 s `status` names the database, and how to make it again from the lake. It is not rebuilt unasked,
  since a member that is down may have writes that the lake lacks.
- **Data that it reached:** The lake has its rows.
- **Cost:** None.
- **Tests:** The case, and `a_page_that_no_member_has_is_reported`.
