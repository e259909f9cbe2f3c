/** A node's counters and delays. */
package org.evbuf.server.metrics;
