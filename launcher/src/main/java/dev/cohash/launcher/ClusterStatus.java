package dev.cohash.launcher;

import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** The health of a cluster, from a coordinator's system views. {@code nodes} is keyed by id. */
public record ClusterStatus(
    boolean quorumAvailable,
    long loadVersion,
    int partitionCount,
    int healthyPartitionCount,
    int unavailablePartitionCount,
    int misplacedPartitionCount,
    boolean witnessChangePending,
    Map<Integer, Node> nodes,
    List<Integer> decommissionedNodeIds,
    Set<Integer> coordinatorIds,
    int replicationFactor) {
  /** A registered node. */
  public record Node(
      String host,
      int port,
      int cellIndex,
      boolean reachable,
      int replicaCount,
      int currentReplicaCount) {
    public boolean areReplicasCurrent() {
      return currentReplicaCount == replicaCount;
    }
  }

  /** Returns the status from the first coordinator that has a quorum, or else that responds. */
  public static ClusterStatus readBestStatus(List<String> sqlUrls) throws IOException {
    ClusterStatus status = null;
    IOException failure = new IOException("no coordinator is running");
    for (String sqlUrl : sqlUrls) {
      try (Connection connection = SqlUrl.openConnection(sqlUrl, Duration.ofSeconds(5))) {
        status = readStatus(connection);
        if (status.quorumAvailable()) {
          break;
        }
      } catch (SQLException e) {
        failure = new IOException(e.getMessage(), e);
      }
    }
    if (status == null) {
      throw failure;
    }
    return status;
  }

  public static ClusterStatus readStatus(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      Map<Integer, Node> nodes = new LinkedHashMap<>();
      try (ResultSet row = statement.executeQuery("SELECT * FROM cohash.nodes")) {
        while (row.next()) {
          nodes.put(
              row.getInt("node_id"),
              new Node(
                  row.getString("host"),
                  row.getInt("port"),
                  row.getInt("cell_index"),
                  row.getBoolean("reachable"),
                  row.getInt("replica_count"),
                  row.getInt("current_replica_count")));
        }
      }
      Set<Integer> coordinatorIds = new TreeSet<>();
      try (ResultSet row = statement.executeQuery("SELECT * FROM cohash.coordinators")) {
        while (row.next()) {
          coordinatorIds.add(row.getInt("coordinator_id"));
        }
      }
      try (ResultSet row = statement.executeQuery("SELECT * FROM cohash.cluster")) {
        row.next();
        return new ClusterStatus(
            row.getBoolean("quorum_available"),
            row.getLong("load_version"),
            row.getInt("partition_count"),
            row.getInt("healthy_partition_count"),
            row.getInt("unavailable_partition_count"),
            row.getInt("misplaced_partition_count"),
            row.getBoolean("witness_change_pending"),
            nodes,
            readNodeIds(row, "decommissioned_node_ids"),
            coordinatorIds,
            row.getInt("replication_factor"));
      }
    }
  }

  /** Returns the ids of the nodes that hold each partition, by partition index. */
  public static List<List<Integer>> readPlacement(Connection connection) throws SQLException {
    List<List<Integer>> nodeIdsByPartition = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet row =
            statement.executeQuery(
                "SELECT node_ids FROM cohash.partitions ORDER BY partition_index")) {
      while (row.next()) {
        nodeIdsByPartition.add(readNodeIds(row, "node_ids"));
      }
    }
    return nodeIdsByPartition;
  }

  private static List<Integer> readNodeIds(ResultSet row, String columnName) throws SQLException {
    return Arrays.stream((Long[]) row.getArray(columnName).getArray())
        .map(Math::toIntExact)
        .toList();
  }

  public boolean isFullyReplicated() {
    return quorumAvailable
        && healthyPartitionCount == partitionCount
        && misplacedPartitionCount == 0
        && !witnessChangePending;
  }

  boolean areReachableReplicasCurrent() {
    return nodes.values().stream().filter(Node::reachable).allMatch(Node::areReplicasCurrent);
  }

  public boolean isNodeReachable(int nodeId) {
    Node node = nodes.get(nodeId);
    return node != null && node.reachable();
  }

  /** Returns whether a node was decommissioned and has left, so that the coordinators refuse it. */
  public boolean isNodeRemoved(int nodeId) {
    return decommissionedNodeIds.contains(nodeId) && !nodes.containsKey(nodeId);
  }

  /** Returns whether {@code process} is a removed node or a dropped coordinator. */
  boolean isProcessRemoved(ProcessEntry process) {
    return process.role() == ProcessEntry.Role.NODE
        ? isNodeRemoved(process.getIndex())
        : quorumAvailable && !coordinatorIds.contains(process.getIndex());
  }

  public String formatSummary() {
    return "load version %d; %d of %d partitions fully replicated, %d unavailable; %d of %d nodes reachable%s%s%s"
        .formatted(
            loadVersion,
            healthyPartitionCount,
            partitionCount,
            unavailablePartitionCount,
            nodes.values().stream().filter(Node::reachable).count(),
            nodes.size(),
            misplacedPartitionCount == 0
                ? ""
                : "; %d partitions in one zone".formatted(misplacedPartitionCount),
            witnessChangePending ? "; a change of the witnesses is pending" : "",
            quorumAvailable ? "" : "; no quorum of coordinators");
  }
}
