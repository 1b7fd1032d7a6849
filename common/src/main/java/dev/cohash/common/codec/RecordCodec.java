package dev.cohash.common.codec;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Writes a bit mask of a record's null components, then the others in order. */
final class RecordCodec implements TypeCodec<Object> {
  private final RecordComponent[] components;
  private final Method[] accessors;
  private final Constructor<?> constructor;

  /** Resolved on first use, because a type may contain itself. */
  private volatile TypeCodec<Object> @Nullable [] componentCodecs;

  RecordCodec(Class<?> type) throws NoSuchMethodException {
    components = type.getRecordComponents();
    if (components.length > Long.SIZE) {
      throw new IllegalArgumentException(type + " has more than 64 components");
    }
    accessors = Arrays.stream(components).map(RecordComponent::getAccessor).toArray(Method[]::new);
    Method.setAccessible(accessors, true);
    constructor =
        type.getDeclaredConstructor(
            Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
    constructor.setAccessible(true);
  }

  @Override
  public void writeValue(WireWriter writer, Object value) {
    @Nullable Object[] values = new Object[accessors.length];
    long nullMask = 0;
    for (int index = 0; index < values.length; index++) {
      try {
        values[index] = accessors[index].invoke(value);
      } catch (ReflectiveOperationException e) {
        throw new IllegalStateException("cannot read " + components[index], e);
      }
      nullMask |= values[index] == null ? 1L << index : 0;
    }
    writer.writeLong(nullMask);
    TypeCodec<Object>[] codecs = getComponentCodecs();
    for (int index = 0; index < values.length; index++) {
      if ((nullMask & (1L << index)) == 0) {
        codecs[index].writeValue(writer, requireNonNull(values[index]));
      }
    }
  }

  @Override
  public Object readValue(WireReader reader) {
    TypeCodec<Object>[] codecs = getComponentCodecs();
    @Nullable Object[] values = new Object[codecs.length];
    long nullMask = reader.readLong();
    for (int index = 0; index < values.length; index++) {
      if ((nullMask & (1L << index)) == 0) {
        values[index] = codecs[index].readValue(reader);
      }
    }
    try {
      return constructor.newInstance(values);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("invalid components of " + constructor.getName(), e);
    }
  }

  @SuppressWarnings("unchecked") // An array of a generic type.
  private TypeCodec<Object>[] getComponentCodecs() {
    TypeCodec<Object>[] codecs = componentCodecs;
    if (codecs == null) {
      codecs = (TypeCodec<Object>[]) new TypeCodec<?>[components.length];
      Arrays.setAll(codecs, index -> TypeCodecs.getCodec(components[index].getGenericType()));
      componentCodecs = codecs;
    }
    return codecs;
  }
}
