# The alert on failed puts was blind for an hour after a forming anew

Status: fixed

**Found by** the tester of the operator's fixes, a model, with made-up series. No release had it.

**Cause.** It compared the count with the highest of the last hour, which was the former cluster's.

**Fix.** It looks back so far only if there was no count 30 s ago.

**Test.** The last case of `alerts-test.yml`.
