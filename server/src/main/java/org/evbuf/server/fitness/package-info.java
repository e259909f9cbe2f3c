/** What processor, disk and network a node can get, and the verdict on it that follows. */
package org.evbuf.server.fitness;
