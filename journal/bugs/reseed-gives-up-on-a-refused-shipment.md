# A reseed failed if its shipment shared a round with a group that was refused

- **Found by:** a run of `a_newer_copy_of_the_store_can_be_put_back_after_an_older_one_was_reseeded` on a busy machine.
- **How it showed:** Now and then the reseed ended with "ship again shortly", and had to be run again.
- **Cause:** Edges ship again after that answer, but reseeds and write-offs took it for final.
- **Fix:** They ship again too, for up to 5 s.
- **Data that it reached:** None.
- **Cost:** A lake that refuses for a lasting cause is reported 5 s later.
- **Test:** That one, though the race is rare.
