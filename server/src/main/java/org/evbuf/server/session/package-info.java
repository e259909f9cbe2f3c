/**
 * What a node keeps for each client's link: its calls under way, its unread replies and its credit
 * for puts.
 */
package org.evbuf.server.session;
