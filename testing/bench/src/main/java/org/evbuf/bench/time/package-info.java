/** Where a run's time went: its phases, what the machines did in each, and which came last. */
package org.evbuf.bench.time;
