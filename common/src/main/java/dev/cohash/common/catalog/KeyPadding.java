package dev.cohash.common.catalog;

import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.TextDictionary;
import dev.cohash.common.vector.TextVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.common.vector.VectorBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The columns of a foreign key whose trailing spaces do not count: they store such spaces, and
 * reference a char column, which does not. Unequal values of them can reference one row.
 *
 * @param positions indexes into the key's columns
 */
public record KeyPadding(List<Integer> positions) {
  public static final KeyPadding NONE = new KeyPadding(List.of());

  public static KeyPadding findPadding(List<DataType> keyTypes, List<DataType> referencedTypes) {
    return new KeyPadding(
        IntStream.range(0, keyTypes.size())
            .filter(index -> keepsSpaces(keyTypes.get(index)))
            .filter(index -> !keepsSpaces(referencedTypes.get(index)))
            .boxed()
            .toList());
  }

  public static KeyPadding findPadding(Table table, ForeignKey key, Table referenced) {
    return findPadding(
        listTypes(table, key.columnIndexes()), listTypes(referenced, referenced.primaryKey()));
  }

  /** Returns whether a column of {@code type} can store a string with trailing spaces. */
  private static boolean keepsSpaces(DataType type) {
    return type.kind().isString()
        && (type.kind() != TypeKind.CHAR || type.equals(DataType.PADDED_CHAR));
  }

  /** Returns false if {@code key} has no padding, whichever table it references. */
  static boolean mayHavePadding(Table table, ForeignKey key) {
    return listTypes(table, key.columnIndexes()).stream().anyMatch(KeyPadding::keepsSpaces);
  }

  public boolean isEmpty() {
    return positions.isEmpty();
  }

  /** Returns {@code keys} as the referenced table stores them. */
  public Batch trimKeys(Batch keys) {
    return isEmpty()
        ? keys
        : new Batch(keys.types(), trimColumns(keys.columns(), keys.rowCount()), keys.rowCount());
  }

  public List<Vector> trimColumns(List<Vector> columns, int rowCount) {
    List<Vector> trimmed = new ArrayList<>(columns);
    positions.forEach(index -> trimmed.set(index, trimValues(columns.get(index), rowCount)));
    return trimmed;
  }

  /** Examines the first {@code rowCount} of the string {@code values}. */
  public static boolean hasTrailingSpaces(Vector values, int rowCount) {
    TextVector text = (TextVector) values;
    return IntStream.range(0, rowCount)
        .filter(index -> !text.isNull(index))
        .map(index -> text.codes()[index])
        .anyMatch(code -> findTrimmedEnd(text.dictionary(), code) < text.dictionary().getEnd(code));
  }

  public static Vector trimValues(Vector values, int rowCount) {
    if (!hasTrailingSpaces(values, rowCount)) {
      return values;
    }
    TextVector text = (TextVector) values;
    TextDictionary dictionary = text.dictionary();
    int[] codes = text.codes();
    VectorBuilder builder = new VectorBuilder(DataType.TEXT);
    for (int index = 0; index < rowCount; index++) {
      if (text.isNull(index)) {
        builder.appendNull();
      } else {
        builder.appendText(
            dictionary.getBytes(),
            dictionary.getStart(codes[index]),
            findTrimmedEnd(dictionary, codes[index]));
      }
    }
    return builder.build();
  }

  private static int findTrimmedEnd(TextDictionary dictionary, int code) {
    int end = dictionary.getEnd(code);
    while (end > dictionary.getStart(code) && dictionary.getBytes()[end - 1] == ' ') {
      end--;
    }
    return end;
  }

  private static List<DataType> listTypes(Table table, List<Integer> columnIndexes) {
    return columnIndexes.stream().map(index -> table.columns().get(index).type()).toList();
  }
}
