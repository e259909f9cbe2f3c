/**
 * Runs a node in a process. This is the only package of the server with sockets, files, threads and
 * a clock.
 */
package org.evbuf.server.node;
