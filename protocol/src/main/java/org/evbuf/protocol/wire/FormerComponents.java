package org.evbuf.protocol.wire;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks the constructor whose parameters are the components that a record was stored with before a
 * disk format changed them. Such bytes are read through it. A static factory serves too, where
 * their meaning has changed.
 *
 * <p>Logs and checkpoints mix the records of several formats, so each must tell its own. The record
 * is therefore written after one byte: the format that changed it, negated. Its oldest form has no
 * such byte, and so must never begin with one like it.
 *
 * <p>It serves up to format 14, the first level. A later change is marked {@link Since}, as a
 * release must also write the level before its own.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.CONSTRUCTOR, ElementType.METHOD})
public @interface FormerComponents {
  /** The disk format that replaced these components. */
  int before();
}
