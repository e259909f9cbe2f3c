/** Turns records into bytes and back, with layouts derived from their components. */
package org.evbuf.protocol.wire;
