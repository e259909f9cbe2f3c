/**
 * Gets, scans and reads by token: fetches pages from the groups that share a span, checks their
 * hashes, and merges them in key order.
 */
package org.evbuf.client.core.read;
