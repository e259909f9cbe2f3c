/** Simulated time, disks, links and processes. */
package org.evbuf.simulator.world;
