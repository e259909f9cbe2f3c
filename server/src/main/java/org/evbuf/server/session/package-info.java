/**
 * What a node keeps for each client's link: its calls under way, its unread replies and its credit
 * for puts. And what it has seen of each readout.
 */
package org.evbuf.server.session;
