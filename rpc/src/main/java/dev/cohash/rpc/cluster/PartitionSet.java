package dev.cohash.rpc.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cohash.common.codec.EncodedBy;
import dev.cohash.common.codec.TypeCodec;
import dev.cohash.common.codec.WireReader;
import dev.cohash.common.codec.WireWriter;
import java.util.BitSet;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** An immutable set of partition indexes. */
@EncodedBy(PartitionSet.Codec.class)
public final class PartitionSet {
  public static final PartitionSet EMPTY = new PartitionSet(new BitSet());

  /** Bounds the bitmap that a message can make its receiver allocate. */
  private static final int MAX_INDEX = 1 << 24;

  private final BitSet bits;

  /** The count, once it has been computed. Racing threads write the same value. */
  private int cachedCount = -1;

  private PartitionSet(BitSet bits) {
    this.bits = bits;
  }

  public static PartitionSet fromIndexes(int... indexes) {
    BitSet bits = new BitSet();
    for (int index : indexes) {
      checkArgument(index <= MAX_INDEX, "partition index %s exceeds %s", index, MAX_INDEX);
      bits.set(index);
    }
    return new PartitionSet(bits);
  }

  public static PartitionSet fromBits(BitSet bits) {
    return new PartitionSet((BitSet) bits.clone());
  }

  /** Returns the indexes from 0 to {@code partitionCount}, exclusive. */
  public static PartitionSet createRange(int partitionCount) {
    BitSet bits = new BitSet();
    bits.set(0, partitionCount);
    return new PartitionSet(bits);
  }

  /** Returns the union of the sets that {@code getter} returns for {@code elements}. */
  public static <T> PartitionSet collectUnion(
      Iterable<T> elements, Function<T, PartitionSet> getter) {
    BitSet bits = new BitSet();
    for (T element : elements) {
      bits.or(getter.apply(element).bits);
    }
    return new PartitionSet(bits);
  }

  /** Returns the indexes in ascending order. */
  public int[] toIndexes() {
    int[] indexes = new int[bits.cardinality()];
    int index = -1;
    for (int position = 0; position < indexes.length; position++) {
      index = bits.nextSetBit(index + 1);
      indexes[position] = index;
    }
    return indexes;
  }

  public BitSet toBits() {
    return (BitSet) bits.clone();
  }

  public int getCount() {
    if (cachedCount < 0) {
      cachedCount = bits.cardinality();
    }
    return cachedCount;
  }

  public boolean isEmpty() {
    return bits.isEmpty();
  }

  public boolean contains(int index) {
    return bits.get(index);
  }

  public boolean containsAll(PartitionSet other) {
    return other.minus(this).isEmpty();
  }

  public boolean intersects(PartitionSet other) {
    return bits.intersects(other.bits);
  }

  public PartitionSet plus(PartitionSet other) {
    if (other.isEmpty()) {
      return this;
    }
    BitSet result = toBits();
    result.or(other.bits);
    return new PartitionSet(result);
  }

  public PartitionSet minus(PartitionSet other) {
    if (!intersects(other)) {
      return this;
    }
    BitSet result = toBits();
    result.andNot(other.bits);
    return new PartitionSet(result);
  }

  public PartitionSet intersectWith(PartitionSet other) {
    if (!intersects(other)) {
      return EMPTY;
    }
    BitSet result = toBits();
    result.and(other.bits);
    return new PartitionSet(result);
  }

  public PartitionSet filterIndexes(IntPredicate predicate) {
    BitSet result = new BitSet();
    for (int index : toIndexes()) {
      result.set(index, predicate.test(index));
    }
    return new PartitionSet(result);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof PartitionSet set && bits.equals(set.bits);
  }

  @Override
  public int hashCode() {
    return bits.hashCode();
  }

  @Override
  public String toString() {
    return bits.toString();
  }

  static final class Codec implements TypeCodec<PartitionSet> {
    @Override
    public void writeValue(WireWriter writer, PartitionSet set) {
      writer.writeInts(set.toIndexes());
    }

    @Override
    public PartitionSet readValue(WireReader reader) {
      return fromIndexes(reader.readInts());
    }
  }
}
