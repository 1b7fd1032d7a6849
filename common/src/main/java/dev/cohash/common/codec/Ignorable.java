package dev.cohash.common.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Lets a build that lacks this component skip it, where {@link WireCodec} would otherwise refuse
 * the message. Such a build also omits the component when it forwards the record. Use it only if
 * every answer, label and acknowledgement stays correct when any receiver reads null, 0 or false
 * instead: for metrics, diagnostics and performance hints.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Ignorable {}
