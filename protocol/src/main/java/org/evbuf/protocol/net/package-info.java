/**
 * Links between processes: sockets, framing, handshakes, credentials, and bounds on what the other
 * end can cost.
 */
package org.evbuf.protocol.net;
