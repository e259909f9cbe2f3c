/**
 * A node's part in running the cluster: forming and joining it, reporting to the controller or
 * serving as it, and moving groups where the map wants them.
 */
package org.evbuf.server.cluster;
