# A Java scan skips a page after a cancelled `next`

Status: fixed

**Found by** the clients tester, a model, from reading. A unit test then showed it.

**How it showed.** A caller cancelled `next()`, or gave it `orTimeout`, and called it again. The scan went on after the page that nobody got, with no error.

**Cause.** The merge moved on as it handed a page over, whether or not the caller's future took it.

**Fix.** The scan keeps a page until a caller's future has accepted it.

**Cost.** A scan holds its last page until the next call.

**Test.** `aPageWhoseCallWasCancelledGoesToTheNextCall` in `ScanTest`.
