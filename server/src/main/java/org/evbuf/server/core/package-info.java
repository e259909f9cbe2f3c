/**
 * A whole node as one deterministic state machine. It builds the parts below, passes each input to
 * one of them, and sets their order in a turn.
 */
package org.evbuf.server.core;
