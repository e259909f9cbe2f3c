/** The {@code evbuf} command: parses options, starts nodes and services, and prints results. */
package org.evbuf.cli;
