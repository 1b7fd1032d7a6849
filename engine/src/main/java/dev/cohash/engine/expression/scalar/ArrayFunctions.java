package dev.cohash.engine.expression.scalar;

import static dev.cohash.engine.expression.scalar.ValueOrder.compareValues;
import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import dev.cohash.common.Checkpoints;
import dev.cohash.common.format.TextFormat;
import dev.cohash.common.type.DataType;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Functions of one-dimensional arrays. */
final class ArrayFunctions {
  private ArrayFunctions() {}

  static @Nullable Object applyFunction(Arguments arguments) {
    return switch (arguments.getFunction()) {
      case ARRAY_SUBSCRIPT -> {
        List<?> array = arguments.getArray(0);
        int position = arguments.getInt(1);
        yield position >= 1 && position <= array.size() ? array.get(position - 1) : null;
      }
      case ARRAY_SLICE -> {
        List<?> array = arguments.getArray(0);
        int start = Math.clamp(arguments.getLong(1) - 1, 0, array.size());
        yield array.subList(start, Math.clamp(arguments.getLong(2), start, array.size()));
      }
      case ARRAY_LENGTH ->
          arguments.getLong(1) != 1 || arguments.getArray(0).isEmpty()
              ? null
              : (long) arguments.getArray(0).size();
      case ARRAY_PAD -> padElements(arguments.getArray(0), arguments.getArray(1));
      case CARDINALITY -> (long) arguments.getArray(0).size();
      case ARRAY_SUM -> sumElements(arguments.getArray(0), arguments.getResultType());
      default -> throw arguments.createSignatureError();
    };
  }

  /** Returns the three-valued result of {@code value = ANY (array)}. */
  static @Nullable Boolean containsValue(List<?> array, @Nullable Object value) {
    if (value != null && findPosition(array, value) != null) {
      return true;
    }
    return array.stream().anyMatch(element -> element == null || value == null) ? null : false;
  }

  static @Nullable Long findPosition(List<?> array, @Nullable Object value) {
    for (int index = 0; index < array.size(); index++) {
      if (compareValues(array.get(index), value) == 0) {
        return index + 1L;
      }
    }
    return null;
  }

  static @Nullable List<?> concatenateArrays(@Nullable List<?> left, @Nullable List<?> right) {
    if (left == null || right == null) {
      return left == null ? right : left;
    }
    List<@Nullable Object> elements = new ArrayList<>(left);
    elements.addAll(right);
    return elements;
  }

  static List<?> removeElements(List<?> array, @Nullable Object value) {
    return array.stream().filter(element -> compareValues(element, value) != 0).toList();
  }

  /** A null {@code delimiter} separates every character. */
  static List<String> splitText(String text, @Nullable String delimiter) {
    if (text.isEmpty() || delimiter == null) {
      return text.codePoints()
          .mapToObj(
              codePoint -> {
                Checkpoints.passCheckpoint();
                return Character.toString(codePoint);
              })
          .toList();
    }
    List<String> fields = new ArrayList<>();
    int start = 0;
    for (int index = delimiter.isEmpty() ? -1 : TextSearch.findText(text, delimiter, 0);
        index >= 0;
        index = TextSearch.findText(text, delimiter, start)) {
      Checkpoints.passCheckpoint();
      fields.add(text.substring(start, index));
      start = index + delimiter.length();
    }
    fields.add(text.substring(start));
    return List.copyOf(fields);
  }

  private static List<?> padElements(List<?> values, List<?> texts) {
    Map<String, Deque<String>> paddedTexts = new HashMap<>();
    for (Object element : texts) {
      if (element instanceof String text) {
        paddedTexts
            .computeIfAbsent(CharMatcher.is(' ').trimTrailingFrom(text), _ -> new ArrayDeque<>())
            .add(text);
      }
    }
    List<@Nullable Object> elements = new ArrayList<>();
    for (Object value : values) {
      Deque<String> candidates = paddedTexts.get(value);
      elements.add(candidates == null || candidates.isEmpty() ? value : candidates.remove());
    }
    return elements;
  }

  private static @Nullable Object sumElements(List<?> array, DataType type) {
    Object sum = null;
    for (Object element : array) {
      if (element instanceof Double value) {
        sum = sum instanceof Double total ? NumberFunctions.addFloats(total, value, type) : value;
      }
    }
    return sum;
  }

  static String joinElements(Arguments arguments) {
    DataType elementType = requireNonNull(arguments.getType(0).elementType());
    StringJoiner output = new StringJoiner(arguments.getText(1));
    for (Object element : arguments.getArray(0)) {
      TextLimit.checkLength(output.length());
      if (element != null) {
        output.add(TextFormat.formatValue(elementType, element, ZoneOffset.UTC));
      } else if (arguments.getCount() > 2 && arguments.getNullable(2) != null) {
        output.add(arguments.getText(2));
      }
    }
    return output.toString();
  }
}
