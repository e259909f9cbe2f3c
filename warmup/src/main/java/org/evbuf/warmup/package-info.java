/**
 * Loads a temporary cluster inside a starting node or gateway, so that its code is compiled before
 * real traffic comes.
 */
package org.evbuf.warmup;
