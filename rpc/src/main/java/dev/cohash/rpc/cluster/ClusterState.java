package dev.cohash.rpc.cluster;

import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.manifest.PartitionEntry;
import java.util.Map;
import java.util.NoSuchElementException;

/**
 * An immutable view of the cluster at one load version. A component that did not change between two
 * states is the same instance, so a cache may compare by identity.
 *
 * @param nodes the registered nodes, by id
 */
public record ClusterState(
    Catalog catalog, Manifest manifest, Placement placement, Map<Integer, NodeInfo> nodes) {

  public long getLoadVersion() {
    return manifest.loadVersion();
  }

  /** Returns this state with other manifest entries, by partition index. */
  public ClusterState replaceEntries(Map<Integer, PartitionEntry> entries) {
    return new ClusterState(catalog, manifest.replaceEntries(entries), placement, nodes);
  }

  public ClusterState replaceManifest(Manifest newManifest) {
    return new ClusterState(catalog, newManifest, placement, nodes);
  }

  public NodeInfo getNode(int nodeId) {
    NodeInfo node = nodes.get(nodeId);
    if (node == null) {
      throw new NoSuchElementException("no node has id " + nodeId);
    }
    return node;
  }
}
