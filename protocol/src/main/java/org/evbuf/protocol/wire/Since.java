package org.evbuf.protocol.wire;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a record's component, a {@link Tag tagged} record or an enum's constant that a {@link
 * Release level} has added. To write it at a lower level throws {@link LevelException}.
 *
 * <p>There a component takes no bytes, and reads as its {@link Usually usual} value or else as
 * blank: zero, false, empty, an enum's first constant, or a record of such values. That value may
 * be written at any level.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.RECORD_COMPONENT, ElementType.TYPE, ElementType.FIELD})
public @interface Since {
  int value();

  /** Whether a lower level leaves the component out whatever its value, as suits a gauge. */
  boolean droppable() default false;
}
