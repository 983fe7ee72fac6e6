# A lake node writes through a link in /dev/shm

**Found by** a tester of 0.5.0, a model.

**How it showed.** With a link at the name of the node's note of the highest snapshot id, the node overwrote the first 8 bytes of the file that it led to.

**Cause.** The name is predictable and its folder is open to all, yet it was opened like any of the node's own files.

**Fix.** It is opened without following links, and is used only if it is a plain file of the node's user with no other name. Otherwise the node does without a note, as it does where there is no `/dev/shm`. The page of formats now names the file.

**Dropped.** Removing the file when the node stops: it is there to outlast the process.

**Tests.** `a_note_is_never_written_through_a_link` and `lake/promise_lake_node_writes_through_a_link_at_its_name_in_dev_shm`.
