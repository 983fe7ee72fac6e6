# Repairs flooded a narrow link

- **Found by:** A model, by reading the code beside the same bug in copies and moves.
- **How it showed:** A span of pages was queued again every 300 ms, until the first had arrived.
- **Cause:** `Repairs::ask` asks on a timer, and the lender answered every time.
- **Fix:** The lender sends nothing that is still on its way. The questions are small, and only the lender can know that.
- **Cost:** A second member that wants the same span waits until the first has it.
- **Test:** `pages_that_are_lent_over_a_narrow_link_are_not_sent_again_on_their_way`.
