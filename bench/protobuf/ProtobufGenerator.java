import com.google.common.primitives.Primitives;
import dev.cohash.common.codec.EncodedBy;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Writes a Protobuf schema for the named classes, and the code that converts to and from it. */
public final class ProtobufGenerator {
  /** The conversions are format strings for an expression. */
  private record Mapping(String protoType, String toProto, String fromProto) {}

  private static final Map<Class<?>, String> SCALARS =
      Map.of(boolean.class, "bool", int.class, "sint32", long.class, "sint64", double.class, "double", String.class, "string");

  private final Map<Type, Mapping> mappings = new HashMap<>();
  private final StringBuilder schema = new StringBuilder("syntax = \"proto3\";\n");
  private final StringBuilder code = new StringBuilder();

  /** The arguments are the output directory and the class names. */
  void main(String[] arguments) throws Exception {
    StringBuilder registry = new StringBuilder();
    for (String name : List.of(arguments).subList(1, arguments.length)) {
      Mapping mapping = mapType(Class.forName(name));
      registry.append(
          "case \"%s\" -> new CodecBenchmark.Codec(value -> %s.toByteArray(), bytes -> %s);\n"
              .formatted(name, mapping.toProto.formatted("(" + name.replace('$', '.') + ") value"),
                  mapping.fromProto.formatted("Messages." + mapping.protoType + ".parseFrom(bytes)")));
    }
    Files.writeString(Path.of(arguments[0], "messages.proto"), schema);
    Files.writeString(Path.of(arguments[0], "Converters.java"),
        """
        import com.google.protobuf.UnsafeByteOperations;
        import dev.cohash.common.codec.WireCodec;
        final class Converters {
        static CodecBenchmark.Codec getCodec(String name) {
        return switch (name) { %s default -> throw new IllegalArgumentException(name); }; }
        %s }
        """.formatted(registry, code));
  }

  private Mapping mapType(Type type) {
    if (type instanceof Class<?> plain) {
      if (SCALARS.containsKey(Primitives.unwrap(plain))) {
        return new Mapping(SCALARS.get(Primitives.unwrap(plain)), "%s", "%s");
      } else if (plain == byte[].class) {
        return new Mapping("bytes", "UnsafeByteOperations.unsafeWrap(%s)", "%s.toByteArray()");
      } else if (plain.isAnnotationPresent(EncodedBy.class)) {
        return new Mapping("bytes",
            "UnsafeByteOperations.unsafeWrap(WireCodec.encodeValue(%s, " + formatType(type) + ".class))",
            "WireCodec.decodeValue(%s.toByteArray(), " + formatType(type) + ".class)");
      }
    }
    if (!mappings.containsKey(type)) {
      String name = "M" + mappings.size();
      if (type instanceof Class<?> plain && plain.isEnum()) {
        code.append("static final %1$s[] %2$s = %1$s.values();\n".formatted(formatType(type), name));
        mappings.put(type, new Mapping("int32", "%s.ordinal()", name + "[%s]"));
      } else {
        mappings.put(type, new Mapping(name, "to" + name + "(%s)", "from" + name + "(%s)"));
        defineMessage(type, name);
      }
    }
    return mappings.get(type);
  }

  private void defineMessage(Type type, String name) {
    MessageBuilder message = new MessageBuilder();
    String result;
    if (isContainer(type)) {
      result = message.addRepeatedField(type, "value");
    } else if (((Class<?>) type).isRecord()) {
      List<String> values = new ArrayList<>();
      for (RecordComponent component : ((Class<?>) type).getRecordComponents()) {
        boolean isNullable = component.getAnnotatedType().isAnnotationPresent(Nullable.class);
        String getter = "value." + component.getName() + "()";
        values.add(isContainer(component.getGenericType()) && !isNullable
            ? message.addRepeatedField(component.getGenericType(), getter)
            : message.addField(component.getGenericType(), getter, isNullable));
      }
      result = "new %s(%s)".formatted(formatType(type), String.join(", ", values));
    } else {
      result = message.addOneof(((Class<?>) type).getPermittedSubclasses());
    }
    schema.append("message %s { %s}\n".formatted(name, message.fields));
    code.append(
        """
        static Messages.%1$s to%1$s(%2$s value) { var builder = Messages.%1$s.newBuilder(); %3$s return builder.build(); }
        static %2$s from%1$s(Messages.%1$s proto) { %4$s return %5$s; }
        """.formatted(name, formatType(type), message.writes, message.reads, result));
  }

  /** Each method returns the expression that reads what it has added. */
  private final class MessageBuilder {
    final StringBuilder fields = new StringBuilder();
    final StringBuilder writes = new StringBuilder();
    final StringBuilder reads = new StringBuilder();
    int number;

    Mapping declareField(String label, Type type) {
      Mapping mapping = mapType(type);
      fields.append("%s %s f%3$d = %3$d; ".formatted(label, mapping.protoType, ++number));
      return mapping;
    }

    String addField(Type type, String getter, boolean isNullable) {
      Mapping mapping = declareField(isNullable ? "optional" : "", type);
      writes.append(isNullable ? "if (" + getter + " != null) " : "");
      writes.append("builder.setF%d(%s); ".formatted(number, mapping.toProto.formatted(getter)));
      return (isNullable ? "!proto.hasF" + number + "() ? null : " : "") + mapping.fromProto.formatted("proto.getF" + number + "()");
    }

    String addOneof(Class<?>[] subtypes) {
      StringBuilder cases = new StringBuilder();
      fields.append("oneof subtype { ");
      for (Class<?> subtype : subtypes) {
        writes.append("if (value instanceof %s member) ".formatted(formatType(subtype)));
        String read = addField(subtype, "member", false);
        writes.append("else ");
        cases.append("case F%d -> %s; ".formatted(number, read));
      }
      fields.append("} ");
      writes.append("throw new AssertionError(); ");
      return "switch (proto.getSubtypeCase()) { %s default -> throw new IllegalArgumentException(); }".formatted(cases);
    }

    /** A map becomes one field of keys and one of values. */
    String addRepeatedField(Type type, String getter) {
      Type[] elementTypes = type instanceof ParameterizedType generic
          ? generic.getActualTypeArguments() : new Type[] {((Class<?>) type).componentType()};
      List<String> views = elementTypes.length == 1 ? List.of("") : List.of(".keySet()", ".values()");
      List<String> elements = new ArrayList<>();
      for (int index = 0; index < elementTypes.length; index++) {
        Mapping mapping = declareField("repeated", elementTypes[index]);
        writes.append("for (var element : %s%s) builder.addF%d(%s); "
            .formatted(getter, views.get(index), number, mapping.toProto.formatted("element")));
        elements.add(mapping.fromProto.formatted("proto.getF" + number + "(index)"));
      }
      String count = "proto.getF" + number + "Count()";
      String name = formatType(type);
      boolean isArray = type instanceof Class<?>;
      String constructor = isArray ? name.replaceFirst("\\[]", "[" + count + "]")
          : name.replaceFirst("<.*", "<>(" + count + ")").replaceFirst("Map|Set", "LinkedHash$0").replace("List", "ArrayList");
      String store = isArray ? "[index] = " : elements.size() == 1 ? ".add" : ".put";
      reads.append("%s f%d = new %s; for (int index = 0; index < %s; index++) f%2$d%s(%s); "
          .formatted(name, number, constructor, count, store, String.join(", ", elements)));
      return "f" + number;
    }
  }

  private static boolean isContainer(Type type) {
    return !(type instanceof Class<?> plain) || (plain.isArray() && plain != byte[].class);
  }

  private static String formatType(Type type) {
    return type.getTypeName().replace('$', '.');
  }
}
