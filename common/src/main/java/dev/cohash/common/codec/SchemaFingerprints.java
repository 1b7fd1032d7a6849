package dev.cohash.common.codec;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.HashSet;
import java.util.Set;

/** Hashes the names and the order of all types, components and constants that a type reaches. */
final class SchemaFingerprints {
  private static final ClassValue<Integer> FINGERPRINTS =
      new ClassValue<>() {
        @Override
        protected Integer computeValue(Class<?> type) {
          StringBuilder schema = new StringBuilder();
          appendSchema(type, schema, new HashSet<>());
          return schema.toString().hashCode();
        }
      };

  private SchemaFingerprints() {}

  static int getFingerprint(Class<?> type) {
    return FINGERPRINTS.get(type);
  }

  private static void appendSchema(Type type, StringBuilder schema, Set<Type> visitedTypes) {
    schema.append(type.getTypeName()).append('(');
    if (type instanceof ParameterizedType generic) {
      for (Type argument : generic.getActualTypeArguments()) {
        appendSchema(argument, schema, visitedTypes);
      }
    } else if (type instanceof Class<?> plain && visitedTypes.add(plain)) {
      appendMembers(plain, schema, visitedTypes);
    }
    schema.append(')');
  }

  private static void appendMembers(Class<?> type, StringBuilder schema, Set<Type> visitedTypes) {
    if (type.isRecord()) {
      for (RecordComponent component : type.getRecordComponents()) {
        appendSchema(component.getGenericType(), schema.append(component.getName()), visitedTypes);
      }
    } else if (type.isEnum()) {
      for (Object constant : type.getEnumConstants()) {
        schema.append(((Enum<?>) constant).name()).append(',');
      }
    } else if (type.isSealed()) {
      for (Class<?> subtype : type.getPermittedSubclasses()) {
        appendSchema(subtype, schema, visitedTypes);
      }
    } else if (type.isArray()) {
      appendSchema(type.componentType(), schema, visitedTypes);
    }
  }
}
