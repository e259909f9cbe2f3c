/**
 * The Java client's public API, starting at {@link org.evbuf.client.EvbufClient}, and the threads
 * that run it. Programs use no package below this one.
 */
package org.evbuf.client;
