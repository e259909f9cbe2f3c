/**
 * Raft for one group: elections, replication, membership and reads. Storage and messages are its
 * host's.
 */
package org.evbuf.server.raft;
