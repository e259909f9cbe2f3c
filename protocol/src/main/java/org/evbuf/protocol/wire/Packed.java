package org.evbuf.protocol.wire;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a record's list that is written in a form of its own. The length of that form comes first,
 * with all its bits inverted. That tells it from the count of a plain list, which disk formats
 * before 7 stored, and which is still read.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.RECORD_COMPONENT, ElementType.PARAMETER})
public @interface Packed {
  /** A class with a public constructor without parameters. */
  Class<? extends Packer<?>> value();
}
