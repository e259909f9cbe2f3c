/**
 * The requests, replies and values that clients and nodes share, and the rules that both must apply
 * alike, such as which group holds an event.
 */
package org.evbuf.protocol;
