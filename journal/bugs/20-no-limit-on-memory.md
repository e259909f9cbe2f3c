# 20. No one limit holds a node's memory

Status: open

Harm: crash

**Found by** an audit of the known limits, by adding up the bounds.

**How it showed.** Only in its test. Buffers could reach 724M and 10M for each peer, where the sizing rule allows about 512M. A node of 2G stayed under 890M in all for 110 minutes.

**Cause.** Each use of buffers has its own bound, and nothing holds their sum.

**What is left.** One budget that all uses draw on. It was not tried. A ceiling in the JVM would only stop the node.

**Tests.** `BufferMemoryTest` is expected to fail. A running node of 1G with a full cache takes about 610M of buffers, once a thousand readouts and 24 peers are each slow in mid-frame.
Without the peers it took just about 512M.
