/** Reads a workload file, and derives its triggers and payloads from its seed. */
package org.evbuf.bench.workload;
