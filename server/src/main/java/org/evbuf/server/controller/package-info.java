/**
 * The cluster map as a state machine, and the plans that edit it: operators' commands, repair and
 * balance.
 */
package org.evbuf.server.controller;
