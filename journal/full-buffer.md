# Repairs and retries in a full buffer

Two rules gave a wrong result when room was short.

**A repair waited for room for ever.** It skipped nodes over 85% full, so a lasting backlog left a dead node's groups with two copies. A higher threshold
would only have moved the hole. Since `430f950` a replacement goes to a full node too, and what it has yet to fetch counts as used. So confirmed data gets
freed room before new events do. The price showed in the audit: at 98% full, with a farm that freed 40 events/s, puts got `FULL` for 33 s.

**A retry of a saved fragment could get `FULL`,** which says that nothing was saved. A retry needs no room, only a comparison with what is held. A gateway
without memory for the value now hashes it as it streams past, and sends the owner a `Compare` (`d73082a`).
