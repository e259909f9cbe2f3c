/** Small things that every other package may use. */
package org.evbuf.server.support;
