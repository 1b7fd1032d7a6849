package dev.cohash.engine.group;

import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;

import dev.cohash.common.Checkpoints;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.LongEncoding;
import dev.cohash.common.type.TypeKind;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.DoubleVector;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.ObjectVector;
import dev.cohash.common.vector.TextInterner;
import dev.cohash.common.vector.TextVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.ColumnSource;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.column.LongValues;
import dev.cohash.engine.column.Offsets;
import dev.cohash.engine.column.TextTranslator;
import dev.cohash.engine.expression.scalar.ValueOrder;
import dev.cohash.engine.kernel.Kernels;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the values of one key column as longs that are equal exactly if the values are. A string
 * becomes its interned id, and a boxed value {@code Long.MIN_VALUE} plus its id. The numerics whose
 * long encoding falls in that reserved range are treated as boxed. {@link AdoptedCodes} take
 * precedence.
 */
final class KeyDictionary {
  private static final long ABSENT_OBJECT_CODE = Long.MIN_VALUE + Integer.MAX_VALUE;

  private final DataType type;
  private final ExecutionLimits limits;
  private final TextInterner interner;
  private final AdoptedCodes adopted;
  private final Map<Object, Integer> objectIds = new TreeMap<>(ValueOrder::compareValues);
  private @Nullable Object[] objectsById = {};
  private int[] decodedCodes = {};

  /** The bytes of the keys of {@code objectIds}, and the most that they have been. */
  private long objectByteCount;

  private long reservedObjectByteCount;

  private @Nullable Object[] decodedObjects = {};

  KeyDictionary(DataType type, ExecutionLimits limits) {
    this.type = type;
    this.limits = limits;
    interner = new TextInterner(limits);
    adopted = new AdoptedCodes(type, limits);
  }

  /** See {@link AdoptedCodes#bindChunk}; if it returns false, call {@link #encodeAdoptedKeys}. */
  boolean bindChunk(ColumnSource keys, int keyIndex, boolean hasStoredKeys) {
    return adopted.bindChunk(keys, keyIndex, hasStoredKeys);
  }

  /** Replaces adopted {@code codes}, which are all that are in use, by this dictionary's own. */
  LongVector encodeAdoptedKeys(LongVector codes, int rowCount) {
    Vector values = adopted.decodeKeys(codes, rowCount);
    adopted.releaseDictionary();
    if (!(values instanceof TextVector text)) {
      return (LongVector) values;
    }
    long[] ids = new long[rowCount];
    for (int row = 0; row < rowCount; row++) {
      Checkpoints.passCheckpoint();
      ids[row] =
          text.isNull(row) ? 0 : interner.resolveId(text.dictionary(), text.codes()[row], true);
    }
    return new LongVector(ids, codes.nulls());
  }

  /** Declares that no code is in use. */
  void releaseCodes() {
    interner.trimEntries();
    objectIds.clear();
    objectByteCount = 0;
  }

  /** Returns the values of {@code codes}, valid until the next call. Equal values are identical. */
  Vector decodeKeys(LongVector codes, int rowCount) {
    if (adopted.isActive()) {
      return adopted.decodeKeys(codes, rowCount);
    }
    if (type.kind().isText()) {
      decodedCodes = limits.growArray(decodedCodes, rowCount);
      for (int row = 0; row < rowCount; row++) {
        decodedCodes[row] = (int) codes.values()[row];
      }
      return new TextVector(decodedCodes, codes.nulls(), interner.getDictionary());
    }
    if (type.hasLongEncoding() && objectIds.isEmpty()) {
      return codes;
    }
    decodedObjects = limits.growArray(decodedObjects, rowCount);
    for (int row = 0; row < rowCount; row++) {
      decodedObjects[row] = codes.isNull(row) ? null : decodeObject(codes.values()[row]);
    }
    return new ObjectVector(decodedObjects, codes.nulls());
  }

  /** The charge of its slot in {@code objectsById} covers only the map entry of {@code value}. */
  private void reserveObject(Object value) {
    objectByteCount += Batch.estimateValueBytes(value);
    if (objectByteCount > reservedObjectByteCount) {
      long addedByteCount = objectByteCount - reservedObjectByteCount + reservedObjectByteCount / 8;
      limits.reserveBytes(addedByteCount);
      reservedObjectByteCount += addedByteCount;
    }
  }

  private @Nullable Object decodeObject(long code) {
    return code < ABSENT_OBJECT_CODE
        ? objectsById[(int) (code - Long.MIN_VALUE)]
        : LongEncoding.decodeValue(type, code);
  }

  /**
   * The buffers of one thread. Unless it inserts, an absent value gets a code of no other value.
   */
  final class Encoder {
    private final boolean insertsAbsent;
    private final TextTranslator translator;
    private long[] codes = {};
    private int[] textIds = {};

    Encoder(boolean insertsAbsent) {
      this.insertsAbsent = insertsAbsent;
      translator = new TextTranslator(interner, insertsAbsent);
    }

    /** Returns the codes of one chunk, valid until the next call. */
    LongVector encodeKeys(ColumnSource source, int keyIndex, int rowCount) {
      if (adopted.isActive()) {
        return adopted.widenCodes(rowCount, reserveCodes());
      }
      Vector keys = source.getColumn(keyIndex);
      if (keys instanceof LongVector longs && !usesReservedRange(longs, rowCount)) {
        return longs;
      }
      codes = reserveCodes();
      return switch (keys) {
        case DoubleVector doubles -> LongValues.encodeDoubles(doubles, rowCount, codes);
        case TextVector text -> encodeText(text, rowCount);
        case LongVector _, ObjectVector _ -> {
          for (int row = 0; row < rowCount; row++) {
            Object value = keys.getValue(type, row);
            codes[row] = value == null ? 0 : encodeObject(value);
          }
          yield new LongVector(codes, keys.nulls());
        }
      };
    }

    /** Returns the codes of one chunk in 32 bits, or null unless they come in that form. */
    @Nullable Offsets findOffsets(ColumnSource keys, int keyIndex, int rowCount) {
      if (adopted.isActive()) {
        return adopted.findOffsets();
      }
      if (!type.kind().isText()) {
        Offsets offsets = keys.findOffsets(keyIndex);
        return offsets == null || offsets.min() <= ABSENT_OBJECT_CODE ? null : offsets;
      }
      TextVector text = (TextVector) keys.getColumn(keyIndex);
      if (text.nulls() != null) {
        return null;
      }
      int[] ids = translator.translateCodes(text, rowCount, reserveTextIds());
      // An absent string has the id -1, so a lookup declares bounds that no layout contains.
      return new Offsets(ids, 0, insertsAbsent ? interner.getEntryCount() - 1 : Integer.MAX_VALUE);
    }

    private long[] reserveCodes() {
      codes = codes.length == 0 ? new long[CHUNK_SIZE] : codes;
      return codes;
    }

    private int[] reserveTextIds() {
      textIds = textIds.length == 0 ? new int[CHUNK_SIZE] : textIds;
      return textIds;
    }

    private boolean usesReservedRange(LongVector keys, int rowCount) {
      return type.kind() == TypeKind.NUMERIC
          && keys.min() <= ABSENT_OBJECT_CODE
          && LongValues.tightenBounds(keys, rowCount).min() <= ABSENT_OBJECT_CODE;
    }

    private LongVector encodeText(TextVector text, int rowCount) {
      Kernels.getCurrent()
          .widenInts(
              translator.translateCodes(text, rowCount, reserveTextIds()), 0, rowCount, codes);
      long maxId = Math.max(0, interner.getEntryCount() - 1);
      return new LongVector(codes, text.nulls(), insertsAbsent ? 0 : -1, maxId);
    }

    private long encodeObject(Object value) {
      if (LongEncoding.canEncode(type, value)) {
        long code = LongEncoding.encodeValue(type, value);
        if (code > ABSENT_OBJECT_CODE) {
          return code;
        }
      }
      Integer id = objectIds.get(value);
      if (id == null) {
        if (!insertsAbsent) {
          return ABSENT_OBJECT_CODE;
        }
        id = objectIds.size();
        reserveObject(value);
        objectsById = limits.growArray(objectsById, id + 1L);
        objectsById[id] = value;
        objectIds.put(value, id);
      }
      return Long.MIN_VALUE + id;
    }
  }
}
