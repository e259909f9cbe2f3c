# `redis-cli` takes any host's key for any gateway's, so one host can collect the passwords meant for another

Status: open

Harm: misleading

Meanwhile: Send an operator's password only with the `evbuf` command, the libraries, or a client that checks the host's name.

**Found by** an audit of the journal, a model, by reasoning. It takes a host's key and control of the gateway's address.

**Cause.** `redis-cli` checks only that `ca.pem` signed the certificate, and that signs every host's.

**What was weighed.** Nothing was built. Each host could have an issuer of its own, signed by `ca.pem`, whose file `redis-cli` is then given. But today's authorities may sign no issuer, so every site would have to replace its set, and hand out a file for each gateway. No server can make a client check names.

**Test.** `HostKeysTest.eachHostHasAnIssuerThatVouchesForNoOther` is expected to fail.
