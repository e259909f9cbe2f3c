/** What a node works on next, and the measure of load that it goes by. */
package org.evbuf.server.scheduler;
