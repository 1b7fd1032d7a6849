package dev.cohash.common.codec;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Defaults;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Writes the components of a record that differ from their default values: null, 0 and false.
 *
 * <pre>
 * record = header:varint [ignorableMask:varint] component*
 * header = presentMask * 2 + (1 if ignorableMask follows)
 * </pre>
 *
 * Bit N of a mask stands for the component at index N. An {@link Ignorable} component is a byte
 * array that contains a separate value, so that skipping it loses no {@link Interned} record.
 */
final class RecordCodec implements TypeCodec<Object> {
  /** The header has a sign bit and a flag. */
  private static final int MAX_COMPONENT_COUNT = Long.SIZE - 2;

  private final RecordComponent[] components;
  private final Method[] accessors;
  private final Constructor<?> constructor;
  private final @Nullable Object[] defaultValues;
  private final long declaredIgnorableMask;

  /** Resolved on first use, because a type may contain itself. */
  private volatile TypeCodec<Object> @Nullable [] componentCodecs;

  RecordCodec(Class<?> type) throws NoSuchMethodException {
    components = type.getRecordComponents();
    checkArgument(
        components.length <= MAX_COMPONENT_COUNT,
        "%s has more than %s components",
        type,
        MAX_COMPONENT_COUNT);
    defaultValues = new Object[components.length];
    long ignorableMask = 0;
    for (int index = 0; index < components.length; index++) {
      defaultValues[index] = Defaults.defaultValue(components[index].getType());
      ignorableMask |= components[index].isAnnotationPresent(Ignorable.class) ? 1L << index : 0;
    }
    declaredIgnorableMask = ignorableMask;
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
    long presentMask = 0;
    for (int index = 0; index < values.length; index++) {
      try {
        values[index] = accessors[index].invoke(value);
      } catch (ReflectiveOperationException e) {
        throw new IllegalStateException("cannot read " + components[index], e);
      }
      presentMask |= Objects.equals(defaultValues[index], values[index]) ? 0 : 1L << index;
    }
    long ignorableMask = presentMask & declaredIgnorableMask;
    writer.writeLong(presentMask * 2 + Long.signum(ignorableMask));
    if (ignorableMask != 0) {
      writer.writeLong(ignorableMask);
    }
    TypeCodec<Object>[] codecs = getComponentCodecs();
    for (long mask = presentMask; mask != 0; mask &= mask - 1) {
      int index = Long.numberOfTrailingZeros(mask);
      Object component = requireNonNull(values[index]);
      if ((ignorableMask & (1L << index)) == 0) {
        codecs[index].writeValue(writer, component);
      } else {
        writer.writeBytes(WireCodec.encodeValue(component, codecs[index]));
      }
    }
  }

  @Override
  public Object readValue(WireReader reader) {
    long header = reader.readLong();
    checkArgument(header >= 0, "the record header %s is negative", header);
    long ignorableMask = header % 2 == 0 ? 0 : reader.readLong();
    TypeCodec<Object>[] codecs = getComponentCodecs();
    @Nullable Object[] values = new Object[codecs.length];
    System.arraycopy(defaultValues, 0, values, 0, values.length);
    for (long mask = header / 2; mask != 0; mask &= mask - 1) {
      int index = Long.numberOfTrailingZeros(mask);
      if ((ignorableMask & (1L << index)) != 0) {
        byte[] bytes = reader.readBytes();
        if (index < values.length) {
          values[index] = WireCodec.decodeValue(bytes, codecs[index]);
        }
      } else if (index < values.length) {
        values[index] = codecs[index].readValue(reader);
      } else {
        throw new UnsupportedValueException(
            constructor.getDeclaringClass(), "component at index " + index);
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
