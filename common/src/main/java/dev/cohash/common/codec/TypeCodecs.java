package dev.cohash.common.codec;

import com.google.common.primitives.Primitives;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;

/**
 * Derives the codec of a type. Only a record's components may be null.
 *
 * <pre>
 * boolean, int, long   a varint
 * double               its bits with the bytes reversed, as a varint
 * String, byte[]       the byte count, then the bytes
 * enum                 the tag of its name ({@link NameTags})
 * array, List, Set     the element count, then the elements
 * Map                  the entry count, then each key and value
 * record               see {@link RecordCodec}
 * {@link Interned} record      0 and the record, or 1 + the index of an earlier value
 * sealed interface     the tag of the subtype's simple name, then the subtype
 * </pre>
 */
final class TypeCodecs {
  private static final ClassValue<TypeCodec<?>> CODECS =
      new ClassValue<>() {
        @Override
        protected TypeCodec<?> computeValue(Class<?> type) {
          try {
            return createCodec(Primitives.wrap(type));
          } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException("cannot create the codec of " + type, e);
          }
        }
      };

  private TypeCodecs() {}

  @SuppressWarnings("unchecked") // Callers pass only values of the type.
  static TypeCodec<Object> getCodec(Type type) {
    return (TypeCodec<Object>)
        switch (type) {
          case Class<?> plain -> CODECS.get(plain);
          case ParameterizedType generic -> createGenericCodec(generic);
          default -> throw new IllegalArgumentException(type + " has no wire encoding");
        };
  }

  private static TypeCodec<?> createCodec(Class<?> type) throws ReflectiveOperationException {
    EncodedBy custom = type.getAnnotation(EncodedBy.class);
    if (custom != null) {
      Constructor<? extends TypeCodec<?>> constructor = custom.value().getDeclaredConstructor();
      constructor.setAccessible(true);
      return constructor.newInstance();
    }
    if (type.isRecord()) {
      RecordCodec codec = new RecordCodec(type);
      return type.isAnnotationPresent(Interned.class) ? new InternedCodec(type, codec) : codec;
    }
    if (type.isEnum()) {
      return new EnumCodec(
          new NameTags<Enum<?>>(type, List.of((Enum<?>[]) type.getEnumConstants()), Enum::name));
    }
    if (type.isSealed()) {
      return new SealedCodec(type);
    }
    if (type.isArray() && !type.componentType().isPrimitive()) {
      return new ArrayCodec(type.componentType(), getCodec(type.componentType()));
    }
    return BasicCodecs.getCodec(type);
  }

  private static TypeCodec<?> createGenericCodec(ParameterizedType type) {
    Type[] arguments = type.getActualTypeArguments();
    if (type.getRawType() == List.class) {
      return new CollectionCodec(getCodec(arguments[0]), ArrayList::new);
    }
    if (type.getRawType() == Set.class) {
      return new CollectionCodec(getCodec(arguments[0]), LinkedHashSet::newLinkedHashSet);
    }
    if (type.getRawType() == Map.class) {
      return new MapCodec(getCodec(arguments[0]), getCodec(arguments[1]));
    }
    throw new IllegalArgumentException(type + " has no wire encoding");
  }

  private record InternedCodec(Class<?> type, RecordCodec codec) implements TypeCodec<Object> {
    @Override
    public void writeValue(WireWriter writer, Object value) {
      Integer index = writer.internedIndexes.get(value);
      writer.writeInt(index == null ? 0 : index + 1);
      if (index == null) {
        codec.writeValue(writer, value);
        writer.internedIndexes.put(value, writer.internedIndexes.size());
      }
    }

    @Override
    public Object readValue(WireReader reader) {
      int index = reader.readIndex(reader.internedValues.size() + 1) - 1;
      if (index < 0) {
        Object value = codec.readValue(reader);
        reader.internedValues.add(value);
        return value;
      }
      Object value = reader.internedValues.get(index);
      if (value.getClass() != type) {
        throw new IllegalArgumentException("interned value %d is not a %s".formatted(index, type));
      }
      return value;
    }
  }

  private record EnumCodec(NameTags<Enum<?>> tags) implements TypeCodec<Enum<?>> {
    @Override
    public void writeValue(WireWriter writer, Enum<?> value) {
      tags.writeMember(writer, value);
    }

    @Override
    public Enum<?> readValue(WireReader reader) {
      return tags.readMember(reader);
    }
  }

  private static final class SealedCodec implements TypeCodec<Object> {
    private record Subtype(String name, Class<?> type, TypeCodec<Object> codec) {}

    private final Subtype[] subtypes;
    private final NameTags<Subtype> tags;

    SealedCodec(Class<?> type) {
      subtypes =
          Arrays.stream(type.getPermittedSubclasses())
              .map(subtype -> new Subtype(subtype.getSimpleName(), subtype, getCodec(subtype)))
              .toArray(Subtype[]::new);
      tags = new NameTags<>(type, List.of(subtypes), Subtype::name);
    }

    @Override
    public void writeValue(WireWriter writer, Object value) {
      int index = 0;
      while (!subtypes[index].type().isInstance(value)) {
        index++;
      }
      tags.writeMember(writer, subtypes[index]);
      subtypes[index].codec().writeValue(writer, value);
    }

    @Override
    public Object readValue(WireReader reader) {
      return tags.readMember(reader).codec().readValue(reader);
    }
  }

  private record ArrayCodec(Class<?> elementType, TypeCodec<Object> elementCodec)
      implements TypeCodec<Object[]> {
    @Override
    public void writeValue(WireWriter writer, Object[] elements) {
      writer.writeInt(elements.length);
      for (Object element : elements) {
        elementCodec.writeValue(writer, element);
      }
    }

    @Override
    public Object[] readValue(WireReader reader) {
      Object[] elements = (Object[]) Array.newInstance(elementType, reader.readCount());
      for (int index = 0; index < elements.length; index++) {
        elements[index] = elementCodec.readValue(reader);
      }
      return elements;
    }
  }

  private record CollectionCodec(
      TypeCodec<Object> elementCodec, IntFunction<Collection<Object>> factory)
      implements TypeCodec<Collection<?>> {
    @Override
    public void writeValue(WireWriter writer, Collection<?> elements) {
      writer.writeInt(elements.size());
      for (Object element : elements) {
        elementCodec.writeValue(writer, element);
      }
    }

    @Override
    public Collection<?> readValue(WireReader reader) {
      int count = reader.readCount();
      Collection<Object> elements = factory.apply(count);
      for (int index = 0; index < count; index++) {
        elements.add(elementCodec.readValue(reader));
      }
      return elements;
    }
  }

  private record MapCodec(TypeCodec<Object> keyCodec, TypeCodec<Object> valueCodec)
      implements TypeCodec<Map<?, ?>> {
    @Override
    public void writeValue(WireWriter writer, Map<?, ?> map) {
      writer.writeInt(map.size());
      for (Map.Entry<?, ?> entry : map.entrySet()) {
        keyCodec.writeValue(writer, entry.getKey());
        valueCodec.writeValue(writer, entry.getValue());
      }
    }

    @Override
    public Map<?, ?> readValue(WireReader reader) {
      int count = reader.readCount();
      Map<Object, Object> map = LinkedHashMap.newLinkedHashMap(count);
      for (int index = 0; index < count; index++) {
        map.put(keyCodec.readValue(reader), valueCodec.readValue(reader));
      }
      return map;
    }
  }
}
