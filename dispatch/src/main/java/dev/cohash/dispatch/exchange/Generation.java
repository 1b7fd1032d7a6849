package dev.cohash.dispatch.exchange;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;

/**
 * The ranges that a generation delivers, and their routes. The consumer at index i of its cell
 * receives from the node at index i of every cell, modulo that cell's size. So a node's peers are
 * its own cell and, if the cells have equal sizes, one node of each other cell.
 *
 * @param cells the ids of the participating nodes, by cell; no cell is empty
 * @param rangeIndexes ascending
 * @param rotation varies the nodes that consume, if there are fewer ranges than nodes
 */
public record Generation(
    GenerationId id, List<List<Integer>> cells, List<Integer> rangeIndexes, int rotation) {
  /** The consumer of a range, and its index in its cell. */
  public record Route(int rangeIndex, int consumerId, int consumerIndex) {
    /** Returns the index of the node of {@code cell} that relays the range. */
    public int getRelayIndex(List<Integer> cell) {
      return consumerIndex % cell.size();
    }
  }

  public Generation {
    checkArgument(
        !cells.isEmpty() && cells.stream().noneMatch(List::isEmpty), "cells is %s", cells);
    checkArgument(!rangeIndexes.isEmpty(), "rangeIndexes is empty");
  }

  /**
   * Returns a route per range. Consecutive ones differ in their cell and share their relays, so a
   * writer has only as many streams with rows as a cell has ranges.
   */
  public List<Route> computeRoutes() {
    int maxCellSize = cells.stream().mapToInt(List::size).max().orElseThrow();
    List<Route> routes = new ArrayList<>(rangeIndexes.size());
    for (int step = 0; routes.size() < rangeIndexes.size(); step++) {
      int cellIndex = Math.floorMod((long) step + rotation, cells.size());
      List<Integer> cell = cells.get(cellIndex);
      int offset = step / cells.size() % maxCellSize;
      if (offset < cell.size()) {
        int nodeIndex = Math.floorMod((long) offset + rotation, cell.size());
        routes.add(new Route(rangeIndexes.get(routes.size()), cell.get(nodeIndex), nodeIndex));
      }
    }
    return routes;
  }

  /** Returns the index of the cell of {@code nodeId}, which must participate. */
  public int findCellIndex(int nodeId) {
    int cellIndex = Iterables.indexOf(cells, cell -> cell.contains(nodeId));
    checkArgument(cellIndex >= 0, "node %s is in no cell of %s", nodeId, id);
    return cellIndex;
  }
}
