# `redis-cli` takes any host's key for any gateway's, so one host can collect the passwords meant for another

Status: fixed

**Found by** an audit of the journal, a model, by reasoning. It takes a host's key and control of the gateway's address.

**Cause.** `redis-cli` checks only that `ca.pem` signed the certificate, and that signs every host's.

**Fix.** Each host's certificate has a subject of its own. `trust/HOST.pem` is the authority's certificate, signed again with a name constraint that permits only that subject. OpenSSL enforces such a constraint on a root, so `redis-cli` with that file takes no other host's key. An older set gets both at `--renew`, and keeps its `ca.pem`. In the steps of a replacement, the file covers both sets.

**Not chosen.** An issuer for each host would need a new set at every site, as today's authorities may sign no issuer. A constraint on host names would pass every host, since all have the loopback names. No server can make a client check names, so one that is still given `ca.pem` is as before.

**Test.** `AccessTest.redisCliTakesOnlyTheKeyOfTheHostWhoseFileItTrusts` runs the real `redis-cli` against gateways with three hosts' keys. It replaces a test that demanded an issuer for each host.
