/** Measures how full a node is, on disk and in memory, and so which fragments it takes. */
package org.evbuf.server.capacity;
