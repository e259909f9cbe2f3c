/** A node's disk: segments, the shared log, checkpoints, recovery and free space. */
package org.evbuf.server.store;
