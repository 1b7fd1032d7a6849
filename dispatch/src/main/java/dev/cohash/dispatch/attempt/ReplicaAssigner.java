package dev.cohash.dispatch.attempt;

import dev.cohash.rpc.Address;
import dev.cohash.rpc.cluster.PartitionSet;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Balances partitions over their candidate replicas. It is deterministic and leaves a partition on
 * its first candidate unless a move lowers the larger load, so page caches stay warm and a second
 * aggregator asks each node for results that it already has.
 */
final class ReplicaAssigner {
  private static final int MAX_PASS_COUNT = 4;

  private ReplicaAssigner() {}

  /** Returns the partitions of each node, given the non-empty candidates of each partition. */
  static Map<Address, PartitionSet> assignPartitions(Map<Integer, List<Address>> candidates) {
    Map<Integer, Address> choices = new LinkedHashMap<>();
    Map<Address, Integer> loads = new HashMap<>();
    candidates.forEach(
        (partitionIndex, replicas) -> {
          choices.put(partitionIndex, replicas.getFirst());
          loads.merge(replicas.getFirst(), 1, Integer::sum);
        });
    boolean hasMoved = true;
    for (int passIndex = 0; passIndex < MAX_PASS_COUNT && hasMoved; passIndex++) {
      hasMoved = false;
      for (Map.Entry<Integer, Address> choice : choices.entrySet()) {
        for (Address replica : candidates.getOrDefault(choice.getKey(), List.of())) {
          // Involving one more node would add the fixed cost of the fragment.
          if (loads.containsKey(replica)
              && loads.get(replica) + 1 < loads.getOrDefault(choice.getValue(), 0)) {
            loads.merge(choice.setValue(replica), -1, Integer::sum);
            loads.merge(replica, 1, Integer::sum);
            hasMoved = true;
          }
        }
      }
    }
    Map<Address, BitSet> bitsByNode = new LinkedHashMap<>();
    choices.forEach(
        (partitionIndex, node) ->
            bitsByNode.computeIfAbsent(node, _ -> new BitSet()).set(partitionIndex));
    Map<Address, PartitionSet> assignments = new LinkedHashMap<>();
    bitsByNode.forEach((node, bits) -> assignments.put(node, PartitionSet.fromBits(bits)));
    return assignments;
  }
}
