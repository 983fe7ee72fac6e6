# A damaged copy reached phones as values

**Found by** independent testers of 0.4.0, which were models.

**How it showed.** A flipped bit on a lake node's disk changed a bill on each new phone.

**Cause.** Pages were read with no checksum.

**Fix.** Each page's checksum is kept in memory. It is checked when the page is sent or written over, and a copy that fails
is made anew.

**Cost.** Four bytes for each page, and one more read of each new file.

**Test.** `wrong_damaged_copy_on_a_lake_node_is_pulled_as_sound`.
