package dev.cohash.bench.peak;

import dev.cohash.dispatch.fault.DelayInjectionClient;
import dev.cohash.launcher.ClusterStatus;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.ChannelSecurity;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/** A cluster that something else runs. A failed node pauses itself, and resumes by itself. */
public final class RemoteTarget implements PeakTarget {
  private final List<String> sqlUrls;
  private final DelayInjectionClient injectionClient;
  private final Path scratchDirectory;

  public RemoteTarget(List<String> sqlUrls, ChannelSecurity security, Path scratchDirectory) {
    this.sqlUrls = sqlUrls;
    this.injectionClient = new DelayInjectionClient(security);
    this.scratchDirectory = scratchDirectory;
  }

  @Override
  public List<String> getSqlUrls() {
    return sqlUrls;
  }

  @Override
  public ClusterStatus readStatus() throws IOException {
    return ClusterStatus.readBestStatus(sqlUrls);
  }

  @Override
  public DelayInjectionClient getInjectionClient() {
    return injectionClient;
  }

  @Override
  public void failNode(int nodeId, ClusterStatus.Node node, Duration duration) {
    // A node that does not get the request is down already.
    var _ = injectionClient.pauseProcess(new Address(node.host(), node.port()), duration);
  }

  @Override
  public void restoreNodes(Collection<Integer> nodeIds) {}

  @Override
  public Map<Long, Duration> readCpuTimes() {
    return Map.of();
  }

  @Override
  public Path getScratchDirectory() {
    return scratchDirectory;
  }

  @Override
  public void close() {
    injectionClient.close();
  }
}
