/** Simulated readouts, workers and operators. */
package org.evbuf.simulator.load;
