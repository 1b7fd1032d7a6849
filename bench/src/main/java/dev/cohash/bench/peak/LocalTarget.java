package dev.cohash.bench.peak;

import dev.cohash.dispatch.fault.DelayInjectionClient;
import dev.cohash.launcher.ClusterStatus;
import dev.cohash.launcher.LocalCluster;
import dev.cohash.launcher.ProcessEntry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/**
 * A cluster on this machine. Half of its failed nodes are killed, which resets their connections,
 * and half are paused, which is silent.
 */
public final class LocalTarget implements PeakTarget {
  private final LocalCluster cluster;
  private final DelayInjectionClient injectionClient;
  private int failureCount;

  public LocalTarget(LocalCluster cluster) throws IOException {
    this.cluster = cluster;
    this.injectionClient = new DelayInjectionClient(cluster.createChannelSecurity());
  }

  @Override
  public List<String> getSqlUrls() throws IOException {
    return cluster.getSqlUrls();
  }

  @Override
  public ClusterStatus readStatus() throws IOException {
    return cluster.readStatus();
  }

  @Override
  public DelayInjectionClient getInjectionClient() {
    return injectionClient;
  }

  @Override
  public void failNode(int nodeId, ClusterStatus.Node node, Duration duration) throws IOException {
    cluster.signalProcesses(
        failureCount++ % 2 == 0 ? LocalCluster.Signal.KILL : LocalCluster.Signal.STOP,
        List.of(ProcessEntry.Role.NODE.formatId(nodeId)));
  }

  @Override
  public void restoreNodes(Collection<Integer> nodeIds) throws IOException {
    List<String> processIds = nodeIds.stream().map(ProcessEntry.Role.NODE::formatId).toList();
    cluster.signalProcesses(LocalCluster.Signal.CONT, processIds);
    cluster.startProcesses(processIds);
  }

  @Override
  public Map<Long, Duration> readCpuTimes() throws IOException {
    return ClusterCounters.readCpuTimes(cluster);
  }

  @Override
  public Path getScratchDirectory() {
    return cluster.getDirectory();
  }

  @Override
  public void close() {
    injectionClient.close();
  }
}
