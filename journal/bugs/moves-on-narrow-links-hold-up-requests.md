# Moves on narrow links hold up requests (open)

**Found by** the tester of the fixes, a model, in the fixes that let moves end under steady writes and go round a cut link.

| How it showed | Cause | Test, expected to fail |
| --- | --- | --- |
| At 2 Mbit/s, a database that was written faster than that was sealed for over 30 s | The seal counts the pages that are left to send, but not the records | `stop_move_over_a_narrow_link_seals_a_busy_database_for_over_30_s` |
| At 10 Mbit/s beside a cut link, another database's write was refused | A detour has one connection, for pages and calls alike | `stop_move_round_a_cut_link_blocks_other_databases_requests` |

No fix was tried. The earlier fixes stay, since before them a steadily written database never moved on any link, and one cut link stopped a moving
database until it was mended.
