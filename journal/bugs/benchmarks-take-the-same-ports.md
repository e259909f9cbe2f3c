# Two benchmarks on one machine could take the same ports

Status: fixed

**Found by** an audit of the journal, a model, among the tests that fail now and then.

**Cause.** A benchmark picked ports on which nothing listened, from a random start. Nothing held them until its nodes had started, or while one was killed.

**Fix.** It holds the UDP port of the same number as a lock until its nodes are gone, as the tests' `PortPool` does.

**Test.** `ReservedPortsTest` asks for more ports than there are, which succeeds without the lock.
