/**
 * Talks to single nodes: the event loop and its timers, connections and their liveness, send
 * credit, and the rule for retrying a call whose outcome is in doubt.
 */
package org.evbuf.client.core.rpc;
