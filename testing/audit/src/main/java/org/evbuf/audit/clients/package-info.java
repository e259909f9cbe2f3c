/** Readouts, workers and operators that record each call, through Java or the gateway. */
package org.evbuf.audit.clients;
