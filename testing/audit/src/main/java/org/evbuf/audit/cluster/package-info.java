/** An audit's node and gateway processes, and the faults done to them. */
package org.evbuf.audit.cluster;
