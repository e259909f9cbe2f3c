/**
 * Joins each group's Raft and state machine to the node's shared log and its peers, and recovers
 * them from the disk.
 */
package org.evbuf.server.replica;
