/** What a node is told at its start. */
package org.evbuf.server.config;
