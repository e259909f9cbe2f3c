/** Checks the promises, and what only a simulator can see, while a simulation runs. */
package org.evbuf.simulator.check;
