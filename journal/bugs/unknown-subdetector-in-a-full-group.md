# A put of an unknown subdetector threw in a full group under repair

Status: fixed

**Found by** a model that read the code.

**How it showed.** The node's core threw `ArrayIndexOutOfBoundsException`, and didn't answer `INVALID`. It takes a client of one's own, as the Java library refuses such a put itself.

**Cause.** `PutHandler.roomFor` asked whether each answered fragment mends a damaged copy, also one whose key is invalid.

**Fix.** It asks only of those that are `SAVED`, as `decide` and `needsRoom` do.

**Test.** `InvalidFragmentTest`. It was not tried on a real node.
