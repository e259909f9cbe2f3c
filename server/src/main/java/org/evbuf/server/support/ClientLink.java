package org.evbuf.server.support;

/** One client's link, for those that only tell links apart. */
public interface ClientLink {
  boolean closed();
}
