# Mutual TLS on links, and a key for each host

**Problem.** Every role's file held a server certificate from the one authority, naming every host. So an observer's file
passed for a gateway's, and could collect the operator's password. Without TLS, a worker's file passed for a node's with
other workers. And the list of hosts travelled in every link's handshake, which about 1,100 names broke.

**Choice.**

- Roles have self-signed certificates, and links trust exactly those. There is no chain to check and no name in them.
- `ca.pem` signs hosts only, one certificate each. A stock client can't be told to check a role, and `redis-cli` checks
  not even the name, so a role's certificate under that authority would pass whatever it said.
- Mutual TLS replaces the challenge and response. With `--no-tls` the ends leave TLS after the handshake, so there is one
  way to prove a role. The first message stays in the clear, so that a mismatch still gets its reason.
- Old sets are reissued by a command, with their passwords. Reading them as they are would have kept the old authority.

**A handshake's cost.** A node's CPU time for each link, in ms, when 500 arrive at once (`HandshakeCost`; both ends share
two cores of an overloaded machine; Java 17; one run each, so differences under a third mean little):

| | First 500 | Warm |
|---|---|---|
| Before: JDK TLS, server certificate only, then the challenge | 15 to 17 | 5.7 |
| Before, with `--no-tls` | 1.9 to 2.4 | 0.7 to 0.9 |
| Mutual, JDK, P-256 | 19 | 7.2 |
| Mutual, JDK, Ed25519 | 17 | 5.9 |
| Mutual, JDK, RSA-2048 | 18 | 6.9 |
| Mutual, BoringSSL, RSA-2048 | 6.6 | 2.8 |
| **Mutual, BoringSSL, P-256** | **5.2** | **1.7** |
| The same with `--no-tls` | 5.4 | 1.7 |
| The same with `--no-tls` and no optimising compiler, as on one core | 3.1 | 1.2 |

The first guess was that the key type would decide it. It hardly mattered: with the JDK's TLS, 500 links cost a new node
7 to 10 CPU seconds with any key, and did before too, against a deadline of 5 s. BoringSSL needs no compiling, and brings
that to 2.6 s. It also cut the cost of 1 GB, both ends together, from 3.3 to 1.1 CPU seconds in frames of 128 KiB, from
13.7 to 4.6 in frames of 4 KiB and from 3.2 to 2.0 in frames of 4 MiB (`LinkCost`, run side by side; on a quieter machine
the JDK's figures had been 1.6, 2.6 and 3.2).

**The price.** 6 MB of jars with native code, and a link with `--no-tls` costs two to three times as much to open.

**Not built.** Session resumption: the costly moment is the start, when no client has met the node, and a restarted node
has lost its ticket keys. A separate authority for gateways would keep a web page's key from passing with `redis-cli`,
but one gateway's key would still pass for another's.

## The rules of 0.12.0

Some have changed since. [The manual](../../docs/README.md) and the code have today's.

TLS runs in BoringSSL, and [costs little](../measurements/single-parts.md#tls). Where that can't load (another platform, or a temporary folder mounted `noexec`;
`-Dio.netty.native.workdir=DIR` names another), the JDK's is used, whose handshakes cost about four times as much. On Java 24 and later,
`--enable-native-access=ALL-UNNAMED` spares a Java client a warning. On Linux, fragments are hashed by native code too, which is
unpacked into a private temporary folder. Where that fails, Java computes the same hashes.
