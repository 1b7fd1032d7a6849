package dev.cohash.metadata.raft;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.LeaderElection;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.server.RaftServerConfigKeys.Snapshot;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** The Ratis settings that differ from its defaults. */
public final class RatisSettings {
  public static final int SEGMENT_MEBIBYTES = 8;

  /** A snapshot leaves this many entries in the log, for a follower that lags a little. */
  public static final int PRESERVED_ENTRY_COUNT = 16;

  static final int MAX_ENTRY_BYTES = 3 << 20;

  /** A snapshot follows this many bytes or entries of log, whichever comes first. */
  static final long SNAPSHOT_INTERVAL_BYTES = 64 << 20;

  private static final int SNAPSHOT_INTERVAL_ENTRY_COUNT = 2_048;

  private RatisSettings() {}

  static RaftProperties createProperties(Path logDirectory) {
    RaftProperties properties = new RaftProperties();
    RaftServerConfigKeys.setStorageDir(properties, List.of(logDirectory.toFile()));

    // A long election timeout delays only loads and DDL; see ElectionRequester for reads.
    Rpc.setTimeoutMin(properties, createDuration(1_000));
    Rpc.setTimeoutMax(properties, createDuration(2_000));
    Rpc.setFirstElectionTimeoutMin(properties, createDuration(100));
    Rpc.setFirstElectionTimeoutMax(properties, createDuration(400));
    Rpc.setSleepTime(properties, createDuration(200));
    LeaderElection.setLeaderStepDownWaitTime(properties, createDuration(3_000));
    // By default a pause of 60 s closes the server for good.
    RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(3_650, TimeUnit.DAYS));

    Snapshot.setAutoTriggerEnabled(properties, true);
    Snapshot.setAutoTriggerThreshold(properties, SNAPSHOT_INTERVAL_ENTRY_COUNT);
    Snapshot.setRetentionFileNum(properties, 2);
    // A coordinator that is down must not keep the log from being purged.
    Log.setPurgeUptoSnapshotIndex(properties, true);
    Log.setPurgeGap(properties, 1);
    Log.setPurgePreservationLogNum(properties, PRESERVED_ENTRY_COUNT);
    Log.setSegmentSizeMax(properties, SizeInBytes.valueOf(SEGMENT_MEBIBYTES + "MB"));
    Log.setSegmentCacheNumMax(properties, 2);
    Log.setPreallocatedSize(properties, SizeInBytes.valueOf("1MB"));
    Log.Appender.setSnapshotChunkSizeMax(properties, SizeInBytes.valueOf("2MB"));
    return properties;
  }

  private static TimeDuration createDuration(long millis) {
    return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
  }
}
