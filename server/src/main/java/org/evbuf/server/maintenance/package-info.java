/**
 * Background work on a node's stored data: checkpoints, compaction, scrubbing, and fetching the
 * snapshots and payloads that a replica lacks.
 */
package org.evbuf.server.maintenance;
