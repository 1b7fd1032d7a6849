package dev.cohash.demo;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.cohash.demo.retail.RetailGenerator;
import dev.cohash.demo.retail.RetailLoader;
import dev.cohash.launcher.ClusterSpec;
import dev.cohash.launcher.LocalCluster;
import dev.cohash.launcher.SqlUrl;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A new local cluster that stops when it is closed or this JVM is interrupted. */
public final class TemporaryCluster implements AutoCloseable {
  private final Path directory;
  private final boolean deletesDirectory;
  private final Thread shutdownHook = new Thread(this::releaseResources);
  private final PrintWriter progress;
  private volatile boolean detached;

  private TemporaryCluster(@Nullable Path keptDirectory, PrintWriter progress) throws IOException {
    this.directory = keptDirectory == null ? Files.createTempDirectory("cohash") : keptDirectory;
    this.deletesDirectory = keptDirectory == null;
    this.progress = progress;
  }

  /** With a {@code keptDirectory}, the data and logs are there and outlive the cluster. */
  public static TemporaryCluster start(
      @Nullable Path keptDirectory, ClusterSpec spec, PrintWriter progress) throws IOException {
    if (keptDirectory != null && LocalCluster.containsCluster(keptDirectory)) {
      throw new IOException(keptDirectory + " already holds a cluster; choose a new directory");
    }
    return startOrResume(keptDirectory, spec, progress);
  }

  /** Like {@link #start}, but restarts the cluster that {@code keptDirectory} may hold. */
  public static TemporaryCluster startOrResume(
      @Nullable Path keptDirectory, ClusterSpec spec, PrintWriter progress) throws IOException {
    progress.printf(
        "Starting %d coordinators and %d nodes with %d partitions%n",
        spec.coordinatorCount(), spec.nodeCount(), spec.partitionCount());
    TemporaryCluster cluster = new TemporaryCluster(keptDirectory, progress);
    Runtime.getRuntime().addShutdownHook(cluster.shutdownHook);
    try {
      LocalCluster.startCluster(cluster.directory, spec);
    } catch (IOException e) {
      cluster.detachCluster(); // The processes have stopped, and the message refers to their logs.
      throw e;
    }
    return cluster;
  }

  public LocalCluster getCluster() throws IOException {
    return LocalCluster.openCluster(directory);
  }

  public Connection openConnection() throws IOException, SQLException {
    return SqlUrl.openLabelReader(getCluster().getSqlUrls().getFirst(), Duration.ZERO);
  }

  public void loadHistory(RetailGenerator generator, int batchCount)
      throws IOException, SQLException {
    progress.printf("Loading about %,d line items", generator.getSpec().lineCount());
    long startNanos = System.nanoTime();
    try (Connection connection = openConnection()) {
      RetailLoader.loadHistory(connection, generator, batchCount);
    }
    progress.printf(
        ": %.1f s%n", Duration.ofNanos(System.nanoTime() - startNanos).toMillis() / 1e3);
  }

  /** Leaves the processes running and the directory in place. */
  public void detachCluster() {
    detached = true;
  }

  @Override
  public void close() {
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
    releaseResources();
  }

  private void releaseResources() {
    if (detached) {
      return;
    }
    try {
      if (LocalCluster.containsCluster(directory)) {
        getCluster().stopCluster();
      }
      if (deletesDirectory) {
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
