# A dropped trigger goes on writing the original of a conversion

- **Found by:** a tester of the fixes for 0.5.0, which was a model
- **How it showed:** A running total was converted from pounds to cents, and the contraction made its trigger again for cents. Each write of an older client then counted twice.
  Likewise a newer client's insert fired a dropped trigger that set a standard price, which only older clients saw. That half was new since 0.5.0.
- **Cause:** Any former trigger that wrote only dropped columns was taken to be harmless. But the conversion carries an original's value to its copy for older clients, and doesn't for newer ones.
- **Fix:** `LastTrigger::originals` records which converted columns a trigger writes by a rule of its own. Newer clients never fire such a trigger. Older ones fire it unless a newer trigger writes
  the copy, which `carry` follows through any number of conversions. Its writes to other dropped columns become a part of their own, and go on.
- **Considered and dropped:** Having newer clients fire the converting triggers too. The newest version's results would then change when an old one is retired. Counting all that a converting trigger writes as the
  total's copy: one that copies whole rows would make any newer trigger on that table look like the successor.
- **Cost:** None for writes. A conversion with triggers in one direction only, which needs `--abandon-writes`, still fires both triggers, since its older clients' total would otherwise stand still.
- **Tests:** `versions/contractions.rs`, and the cases `wrong_running_total_that_is_converted_*` and `wrong_newer_client_fires_a_dropped_trigger_*`.

## What the fix broke

A tester, which was a model, found that any newer trigger which set the copy passed for the total's successor, even one that only filled NULLs. The total then stood still.
A trigger that sets the copy only to a constant, or to a function of itself, now replaces only a trigger that did likewise. A newer trigger with other arithmetic still counts as the successor.
The test is `loss_contraction_stops_an_older_clients_running_total_*`.
