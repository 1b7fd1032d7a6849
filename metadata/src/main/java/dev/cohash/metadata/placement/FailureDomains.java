package dev.cohash.metadata.placement;

import static java.util.Objects.requireNonNull;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.rpc.cluster.NodeInfo;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Tells which nodes fail together. Zones count once every active node has one, and likewise racks,
 * so that the first labeled nodes of a cluster do not attract every partition.
 *
 * <p>The copies of a partition or a delta must be in two zones if there are several, and otherwise
 * in two racks if there are several ({@link #isSeparated}). Any further spread over zones, racks
 * and hosts is a preference ({@link #computeSpread}). Immutable.
 */
public final class FailureDomains {
  private enum Level {
    ZONE,
    RACK,
    HOST;

    /** Returns an empty label if {@code node} has none at this level. */
    String getLabel(NodeInfo node) {
      return switch (this) {
        case ZONE -> node.location().zone();
        case RACK -> node.location().rack();
        case HOST -> node.host();
      };
    }

    String getName() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** The highest replication factor, beyond which a spread does not count domains. */
  private static final int MAX_COUNTED_DOMAIN_COUNT = 3;

  private final Map<Integer, NodeInfo> nodes;

  /** The levels at which every active node has a domain, and there are several; widest first. */
  private final Map<Level, Integer> domainCounts = new EnumMap<>(Level.class);

  private final Level widestLevel;
  private final boolean hasZones;

  /** {@code activeNodeIds} are those of {@code nodes} that are not being decommissioned. */
  public FailureDomains(Map<Integer, NodeInfo> nodes, Set<Integer> activeNodeIds) {
    this.nodes = new HashMap<>(nodes);
    List<NodeInfo> activeNodes =
        activeNodeIds.stream().map(id -> requireNonNull(this.nodes.get(id))).toList();
    hasZones = activeNodes.stream().noneMatch(node -> node.location().zone().isEmpty());
    for (Level level : Level.values()) {
      if (activeNodes.stream().noneMatch(node -> level.getLabel(node).isEmpty())) {
        domainCounts.put(
            level,
            (int) activeNodes.stream().map(node -> getDomain(level, node)).distinct().count());
      }
    }
    domainCounts.values().removeIf(count -> count < 2);
    widestLevel = domainCounts.keySet().stream().findFirst().orElse(Level.HOST);
  }

  /** Returns whether copies on {@code nodeIds} meet the constraint on zones or racks, if any. */
  public boolean isSeparated(Collection<Integer> nodeIds) {
    return widestLevel == Level.HOST || countDomains(widestLevel, nodeIds) > 1;
  }

  /** Returns whether {@code keptIds} are separated, or would not be with {@code removedIds}. */
  public boolean keepsSeparation(Collection<Integer> keptIds, Collection<Integer> removedIds) {
    return isSeparated(keptIds)
        || !isSeparated(Stream.concat(keptIds.stream(), removedIds.stream()).toList());
  }

  /** Returns the zone or rack that {@link #isSeparated} counts for a node, if there is one. */
  public Optional<String> findConstrainedDomain(int nodeId) {
    return Optional.ofNullable(nodes.get(nodeId))
        .filter(node -> widestLevel != Level.HOST && isLocated(widestLevel, node))
        .map(_ -> getWidestDomain(nodeId));
  }

  /** Returns whether the distinct {@code nodeIds} are separated, and at least that many. */
  public boolean hasEnoughCopies(Collection<Integer> nodeIds, int requiredCount) {
    return nodeIds.size() >= requiredCount && isSeparated(nodeIds);
  }

  /** Returns whether a copy on {@code addedId} is a step toward {@link #hasEnoughCopies}. */
  public boolean isUsefulCopy(int addedId, Collection<Integer> nodeIds, int requiredCount) {
    return !nodeIds.contains(addedId)
        && (nodeIds.isEmpty() || hasEnoughCopies(appendId(nodeIds, addedId), requiredCount));
  }

  /** Returns whether {@code nodeIds} are as spread as possible once {@code addedId} joins them. */
  public boolean isIdealAddition(int addedId, Collection<Integer> nodeIds) {
    return isFullySpread(appendId(nodeIds, addedId));
  }

  /** Orders first the nodes that add most to the spread of {@code nodeIds}. */
  public Comparator<Integer> compareAdditions(Collection<Integer> nodeIds) {
    return Comparator.comparingInt(id -> -computeSpread(appendId(nodeIds, id)));
  }

  /** Returns the text for the copies that {@link #hasEnoughCopies} requires, such as "2 nodes". */
  public String describeCopies(int requiredCount) {
    return widestLevel == Level.HOST
        ? requiredCount + " nodes"
        : "%d nodes in different %ss".formatted(requiredCount, widestLevel.getName());
  }

  /** Fails with 55000 if {@code node} lacks a label that counts, which would then stop counting. */
  public void checkLabels(NodeInfo node) {
    for (Level level : domainCounts.keySet()) {
      if (level != Level.HOST && level.getLabel(node).isEmpty()) {
        throw new SqlException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "node %d was started without --%s, but the cluster places replicas by %s"
                .formatted(node.id(), level.getName(), level.getName()));
      }
    }
  }

  /** Returns a rank that orders sets of nodes by their zones, then racks, then hosts. */
  int computeSpread(Collection<Integer> nodeIds) {
    int spread = 0;
    for (Level level : domainCounts.keySet()) {
      spread = spread * (MAX_COUNTED_DOMAIN_COUNT + 1) + countDomains(level, nodeIds);
    }
    return spread;
  }

  /** Returns whether {@code nodeIds} are in as many domains as possible, at every level. */
  boolean isFullySpread(List<Integer> nodeIds) {
    return domainCounts.entrySet().stream()
        .allMatch(
            entry ->
                countDomains(entry.getKey(), nodeIds)
                    >= Math.min(nodeIds.size(), entry.getValue()));
  }

  /** Returns the zone of a node if zones count, else its rack if racks do, else its host. */
  String getWidestDomain(int nodeId) {
    return getDomain(widestLevel, requireNonNull(nodes.get(nodeId))).toString();
  }

  /** Returns how many zones or racks the constraint applies to; 1 if there is no constraint. */
  int countConstrainedDomains() {
    return widestLevel == Level.HOST ? 1 : requireNonNull(domainCounts.get(widestLevel));
  }

  /**
   * Returns a value that is equal for the nodes of one domain. Zones may reuse a rack's name, but
   * tell racks apart only once every node has one: until then, one rack has nodes with and without.
   */
  private Object getDomain(Level level, NodeInfo node) {
    return level == Level.RACK && hasZones ? node.location() : level.getLabel(node);
  }

  private int countDomains(Level level, Collection<Integer> nodeIds) {
    List<Object> domains = new ArrayList<>(MAX_COUNTED_DOMAIN_COUNT);
    for (int nodeId : nodeIds) {
      NodeInfo node = nodes.get(nodeId);
      if (node != null && isLocated(level, node) && !domains.contains(getDomain(level, node))) {
        domains.add(getDomain(level, node));
        if (domains.size() == MAX_COUNTED_DOMAIN_COUNT) {
          break;
        }
      }
    }
    return domains.size();
  }

  /** Only a node that is being decommissioned can lack a label that counts. */
  private boolean isLocated(Level level, NodeInfo node) {
    return !level.getLabel(node).isEmpty()
        && !(level == Level.RACK && hasZones && node.location().zone().isEmpty());
  }

  private static List<Integer> appendId(Collection<Integer> nodeIds, int addedId) {
    List<Integer> extendedIds = new ArrayList<>(nodeIds);
    extendedIds.add(addedId);
    return extendedIds;
  }
}
