# 20. No one limit holds a node's memory

Status: open

**Found by** an audit of the known limits, by adding up the bounds.

**How it showed.** It never has. Buffers could reach 724M and 10M for each peer, where the sizing rule allows about 512M. A node of 2G stayed under 890M in all for 110 minutes.

**Cause.** Each use of buffers has its own bound, and nothing holds their sum.

**What is left.** One budget that all uses draw on. It was not tried. A ceiling in the JVM would only stop the node.

**Tests.** None. No load is known that fills all the bounds at once, and the simulator doesn't count buffers. A test that added up constants would show nothing about a running node.
