package dev.cohash.bench.peak;

import dev.cohash.dispatch.fault.DelayInjectionClient;
import dev.cohash.launcher.ClusterStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/** The cluster that the peak scenario runs against. Its nodes accept fault injection. */
public interface PeakTarget extends AutoCloseable {
  /** Returns the URL of each coordinator. */
  List<String> getSqlUrls() throws IOException;

  ClusterStatus readStatus() throws IOException;

  DelayInjectionClient getInjectionClient();

  /** Takes a node down until {@link #restoreNodes}, which follows after {@code duration}. */
  void failNode(int nodeId, ClusterStatus.Node node, Duration duration) throws IOException;

  void restoreNodes(Collection<Integer> nodeIds) throws IOException;

  /** Returns the CPU time of each process that this machine can observe, by pid. */
  Map<Long, Duration> readCpuTimes() throws IOException;

  /** Returns a directory with room for the reference database. */
  Path getScratchDirectory();

  @Override
  void close();
}
