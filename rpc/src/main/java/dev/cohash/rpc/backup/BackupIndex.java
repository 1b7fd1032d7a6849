package dev.cohash.rpc.backup;

import dev.cohash.common.codec.RecordFile;
import dev.cohash.common.codec.StorageFormat;
import java.util.Map;

/**
 * Where the partitions of one backup are. A backup exists once this file does.
 *
 * @param partitions by partition index; an empty partition has no entry
 */
public record BackupIndex(
    long clusterId, long loadVersion, Map<Integer, PartitionBackup> partitions) {
  public static final String DATA_DIRECTORY_NAME = "data";
  public static final RecordFile<BackupIndex> FORMAT =
      new RecordFile<>(0x43484249, StorageFormat.VERSION, BackupIndex.class);
}
