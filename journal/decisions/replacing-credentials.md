# Replacing credentials while data flows

**Problem.** The authority's key was thrown away and a node accepted one set. So one new machine's certificate meant a new set, and a restart
of every node and client. Hosts' certificates lasted 30 years, and Apple's systems refuse any over 825 days.

| Option | Verdict |
|---|---|
| Hand new keys out over the links | Whoever holds a stolen file would get the new one too, so it can't revoke |
| A rolling restart for each step | Three restarts of every readout and worker |
| A file may hold two sets, and programs follow their files | Chosen. Sites already have a way to copy files to all machines |

It takes three steps because files arrive in any order: nobody may use the new set before all accept it, or drop the old one before all have
left it. A link keeps the set that it opened with, so outdated links are ended, a tenth at a time. All at once would be a storm of handshakes.
A file of an unrelated set is ignored with a warning, as it is most likely a copy made by mistake.

The authority's key is now kept, in a file that no machine needs.

**Missed at first.** The keys followed their files, but gateways and HTTP servers took a copy of their host's key at the start. Only a test
that opened a new HTTPS connection after the last step could show it. The C++ and Python libraries likewise read their password once.
