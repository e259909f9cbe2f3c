package org.evbuf.protocol.wire;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The most elements of a list or an array, or bytes of a text or a buffer, that a {@link Screen}
 * lets through. It changes no layout, and stored data is read without it.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface AtMost {
  int value();

  /** The same for each element, in a list of texts or arrays. */
  int each() default 0;
}
