/** Claims kept events, writes them to HDF5 files, and deletes them once the files are durable. */
package org.evbuf.archive;
