/** Serves the Redis protocol, and passes each command to the cluster through the Java client. */
package org.evbuf.gateway;
