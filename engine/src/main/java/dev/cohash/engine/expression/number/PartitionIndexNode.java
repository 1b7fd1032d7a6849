package dev.cohash.engine.expression.number;

import static java.util.Objects.requireNonNull;

import dev.cohash.common.catalog.Buckets;
import dev.cohash.common.catalog.PartitionHash;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.expression.graph.CallNode;
import dev.cohash.engine.expression.graph.NodeFactory;
import java.util.List;
import java.util.stream.IntStream;

/** Hashes keys to their partitions or buckets. The result is NULL if a key column is. */
public final class PartitionIndexNode extends CallNode {
  private final boolean selectsBucket;
  private final int firstKeyIndex;
  private final int indexCount;
  private final List<DataType> keyTypes;

  public PartitionIndexNode(NodeFactory factory, Call call) {
    super(factory, call);
    selectsBucket = call.function() == ScalarFunction.BUCKET_INDEX;
    firstKeyIndex = selectsBucket ? 0 : 1;
    indexCount =
        selectsBucket
            ? Buckets.COUNT
            : Math.toIntExact(
                (Long) requireNonNull(((Literal) call.arguments().getFirst()).value()));
    keyTypes = call.arguments().stream().skip(firstKeyIndex).map(Expression::type).toList();
  }

  @Override
  protected Vector runKernel(int rowCount) {
    List<Vector> keys =
        IntStream.range(firstKeyIndex, firstKeyIndex + keyTypes.size())
            .mapToObj(this::evaluateArgument)
            .toList();
    boolean[] nulls = null;
    for (Vector key : keys) {
      nulls = buffers.mergeNulls(nulls, key.nulls(), rowCount);
    }
    long[] values = PartitionHash.hashKeys(new Batch(keyTypes, keys, rowCount));
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      values[rowIndex] =
          selectsBucket
              ? PartitionHash.getBucket(values[rowIndex])
              : PartitionHash.getPartition(values[rowIndex], indexCount);
    }
    return new LongVector(values, nulls, 0, indexCount - 1L);
  }
}
