/** Starts a benchmark's nodes as processes, watches them, and injects faults. */
package org.evbuf.bench.cluster;
