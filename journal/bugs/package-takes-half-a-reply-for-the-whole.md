# The package took half a reply for the whole

**Found by** an independent tester, a model. **Case:** `homes/wrong_package_takes_half_a_reply_for_the_whole`, which is also the
test.

**Cause.** After a GOAWAY, Node takes a reset for a plain end, and ends its streams with no error.

**Fix.** A reply is whole if it has its `content-length`. One without a length must end while its session lives. It costs nothing.
