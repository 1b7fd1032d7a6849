package dev.cohash.rpc.load;

import dev.cohash.rpc.Message;
import dev.cohash.rpc.Request;
import java.util.List;

/** Asks which of {@code partitions}, as they were at {@code loadVersion}, a node can still read. */
public record FindContents(long loadVersion, List<PartitionContent> partitions)
    implements Request<FindContents.Response> {
  public record Response(List<Integer> absentPartitionIndexes) implements Message {}
}
