/** The messages and links between nodes, and what a node knows of the others' health and disks. */
package org.evbuf.server.peer;
