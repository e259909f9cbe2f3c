/**
 * One group's events as a state machine, with its owner's timers and choice of events for claims.
 */
package org.evbuf.server.events;
