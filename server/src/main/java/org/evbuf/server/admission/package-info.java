/**
 * Decides when each put enters its group's log, which are shed in an overload, and what share is
 * left for claims and reads.
 */
package org.evbuf.server.admission;
