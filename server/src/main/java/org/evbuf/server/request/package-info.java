/**
 * Takes clients' calls and answers them: claims, reads, actions and watches. Puts are passed on to
 * admission.
 */
package org.evbuf.server.request;
