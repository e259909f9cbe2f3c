/** Simulated nodes, and the cluster that they form. */
package org.evbuf.simulator.cluster;
