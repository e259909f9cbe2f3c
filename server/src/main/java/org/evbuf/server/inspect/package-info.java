/** Reads a disk without starting a node on it, for operators and for checks. */
package org.evbuf.server.inspect;
