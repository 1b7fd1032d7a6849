package dev.cohash.common.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/** Names the codec, a class with a constructor without parameters, that {@link WireCodec} uses. */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface EncodedBy {
  Class<? extends TypeCodec<?>> value();
}
