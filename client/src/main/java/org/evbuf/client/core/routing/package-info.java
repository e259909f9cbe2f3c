/**
 * Gets a call to the owner of a group: keeps the cluster map fresh, resolves runs to groups, finds
 * each group's owner, and resends when it changes.
 */
package org.evbuf.client.core.routing;
