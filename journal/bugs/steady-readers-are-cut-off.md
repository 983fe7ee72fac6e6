# Replies broke off for clients that read them steadily

**Found by** a tester of 0.5.0, a model. **Cases:** `overload/stop_reply_is_cut_off…`, which takes 75 s, and `stop_large_replies_break_off…`, which measures.
**Tests:** that of `gateway/src/stall.rs`, and `a_reply_whose_turn_is_wanted_arrives_whole`.

**Causes.** The edge wrote only when the poller called the socket writable, which needs a third of a 4 MiB buffer to be free. And a large reply that had waited for one of 128 encoding threads ended another's.

**Fix.** A full socket is tried every second, on the loop and in tasks, by one rule. An HTTP/2 stream is not reset while its connection gets on with large replies.
A reply whose thread is wanted is encoded to its end into memory, where it counts as unread. Taking threads only from idle connections was dropped, as 128 slow readers would then hold up everybody.

**Cost.** An unread HTTP/2 stream is reset after 60 to 120 s. Spilled JSON can be many times its rows, and is cut off if the budget fills.
