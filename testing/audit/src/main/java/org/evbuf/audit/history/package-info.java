/** The record of calls and answers that an audit checks. */
package org.evbuf.audit.history;
