package dev.cohash.dispatch.coordinator;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.cluster.ClusterState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/**
 * The nodes of one shuffle.
 *
 * @param cells the ids of the participating nodes, by cell
 * @param aggregators the nodes that are preferred for forwarding commands to their cells
 * @param rotation the index in each cell of the first node that consumes a range
 */
record ShuffleNodes(List<List<Integer>> cells, Set<Address> aggregators, int rotation) {
  /**
   * Orders each of {@code cells} so that the nodes at one index, which consume consecutive ranges,
   * are on different hosts where possible.
   */
  static List<List<Integer>> spreadOverHosts(List<List<Integer>> cells, ClusterState state) {
    List<List<Integer>> ordered = cells.stream().<List<Integer>>map(ArrayList::new).toList();
    int maxCellSize = cells.stream().mapToInt(List::size).max().orElse(0);
    Multiset<String> usedHosts = HashMultiset.create();
    Comparator<Integer> byHostUse =
        Comparator.comparingInt(nodeId -> usedHosts.count(state.getNode(nodeId).host()));
    for (int index = 0; index < maxCellSize; index++) {
      for (List<Integer> cell : ordered) {
        if (index < cell.size()) {
          Integer nodeId = Collections.min(cell.subList(index, cell.size()), byHostUse);
          Collections.swap(cell, index, cell.indexOf(nodeId));
          usedHosts.add(state.getNode(nodeId).host());
        }
      }
    }
    return ordered;
  }
}
