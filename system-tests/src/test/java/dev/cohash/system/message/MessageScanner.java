package dev.cohash.system.message;

import static com.google.common.base.Preconditions.checkState;
import static java.util.stream.Collectors.joining;

import com.google.common.reflect.TypeToken;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.cohash.common.codec.EncodedBy;
import dev.cohash.common.codec.WireCodec;
import dev.cohash.common.type.TypeKind;
import dev.cohash.rpc.HandlerRegistry;
import dev.cohash.rpc.Message;
import dev.cohash.rpc.Request;
import dev.cohash.rpc.Transport;
import dev.cohash.system.message.MessageSchema.Definition;
import dev.cohash.system.message.MessageSchema.Kind;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives the {@link MessageSchema} of this build from its classes. */
final class MessageScanner {
  /** A batch and a frame header contain their ordinals. */
  private static final Set<String> ORDINAL_ENUM_NAMES =
      Set.of(TypeKind.class.getName(), "dev.cohash.rpc.Frame$Kind");

  private final Map<Long, Class<?>> messagesByTypeId = new HashMap<>();
  private final Set<Class<?>> visitedTypes = new HashSet<>();
  private final SortedMap<String, Definition> definitions = new TreeMap<>();

  private MessageScanner() {}

  /** Starts from the messages, and from each class literal beside a call of {@link WireCodec}. */
  static MessageSchema scanMessages() {
    JavaClasses classes =
        new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("dev.cohash");
    MessageScanner scanner = new MessageScanner();
    for (JavaClass type : classes) {
      if (!type.isInterface()
          && (type.isAssignableTo(Message.class) || type.isAssignableTo(Request.class))) {
        scanner.addMessage(type.reflect());
      }
    }
    classes.get(WireCodec.class).getMethodCallsToSelf().stream()
        .flatMap(call -> call.getOrigin().getReferencedClassObjects().stream())
        .forEach(literal -> scanner.addClass(literal.getValue().reflect()));
    ORDINAL_ENUM_NAMES.forEach(name -> scanner.addClass(classes.get(name).reflect()));
    return new MessageSchema(Transport.PROTOCOL_VERSION, scanner.definitions);
  }

  private void addMessage(Class<?> type) {
    Class<?> previous = messagesByTypeId.put(HandlerRegistry.getTypeId(type), type);
    checkState(previous == null, "%s and %s have the same type id; rename one", previous, type);
    addClass(type);
  }

  private static String formatName(Class<?> type) {
    return type.getName().replaceFirst("^(dev\\.cohash|java\\.\\w+)\\.", "");
  }

  /** Defines the classes that {@code type} reaches, and returns its name. */
  private String addType(Type type) {
    if (type instanceof ParameterizedType generic) {
      return Arrays.stream(generic.getActualTypeArguments())
          .map(this::addType)
          .collect(joining(",", addType(generic.getRawType()) + "<", ">"));
    }
    Class<?> plain = (Class<?>) type;
    return plain.isArray() ? addType(plain.componentType()) + "[]" : addClass(plain);
  }

  private String addClass(Class<?> type) {
    String name = formatName(type);
    if (visitedTypes.add(type)) {
      defineClass(name, type);
    }
    return name;
  }

  private void defineClass(String name, Class<?> type) {
    EncodedBy codec = type.getAnnotation(EncodedBy.class);
    if (codec != null) {
      addDefinition(name, Kind.REFERENCE, Stream.of(formatName(codec.value())));
    } else if (type.isRecord()) {
      addDefinition(
          name, Kind.RECORD, Arrays.stream(type.getRecordComponents()).map(this::addComponent));
    } else if (type.isEnum()) {
      addDefinition(
          name,
          ORDINAL_ENUM_NAMES.contains(type.getName()) ? Kind.ORDINALS : Kind.NAMES,
          Arrays.stream((Enum<?>[]) type.getEnumConstants()).map(Enum::name));
    } else if (type.isSealed()) {
      addDefinition(
          name,
          Kind.NAMES,
          Arrays.stream(type.getPermittedSubclasses()).map(this::addClass).sorted());
    }
    if (Request.class.isAssignableFrom(type)) {
      Type responseType =
          TypeToken.of(type).resolveType(Request.class.getTypeParameters()[0]).getType();
      addDefinition(name + ".response", Kind.REFERENCE, Stream.of(addType(responseType)));
    }
  }

  private String addComponent(RecordComponent component) {
    boolean isOptional =
        component.getType().isPrimitive()
            || component.getAnnotatedType().isAnnotationPresent(Nullable.class);
    return "%s:%s%s"
        .formatted(
            component.getName(),
            addType(component.getGenericType()),
            isOptional ? MessageSchema.OPTIONAL_SUFFIX : "");
  }

  private void addDefinition(String name, Kind kind, Stream<String> members) {
    definitions.put(name, new Definition(kind, members.toList()));
  }
}
