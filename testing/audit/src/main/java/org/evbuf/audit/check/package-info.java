/** The promises, as rules over an audit's history. */
package org.evbuf.audit.check;
