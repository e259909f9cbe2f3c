/** Runs real node and client code through seeded faults, on one thread and in simulated time. */
package org.evbuf.simulator;
