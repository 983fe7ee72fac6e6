# A clean stop hung up on a forwarded request of over 32 s

- **Found by:** an independent tester, which was a model.
- **How it showed:** A batch of 50 s went through an edge that was then stopped, and got no reply, against X1.
- **Cause:** A request may run for 60 s, and a node must exit within 36. It simply left.
- **Fix:** When its wait ends, the node calls off its calls, and passes on their replies. That takes at most 2 of the 4 s that it already had
  for closing. The home stops the work and answers, as it knows whether that has committed.
- **What failed first:** The frame that abandons a call stopped the work, but the peer then sends no reply. So the frame now has a mark
  that asks for one. A node of 0.4.0 overlooks the mark, and the request then ends as it did before.
- **Test:** `promise_clean_stop_hangs_up_on_a_long_batch`, which failed before. It rests on timing, so CI leaves it out.
- **Its message** said only that the client had gone, to a client that was still there. It now names the stop too, and the test checks that.
- **Calling off every service's calls is no regression.** Only a group's leader, and the services that may drop an abandoned call, look at the mark. In 0.4.0 the node closed at that same moment, which abandoned
  all of them, and the test's batch got no reply.
