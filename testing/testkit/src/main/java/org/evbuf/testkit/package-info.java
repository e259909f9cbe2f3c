/** A real cluster inside a test's JVM, and a bare caller for asking one node one thing. */
package org.evbuf.testkit;
