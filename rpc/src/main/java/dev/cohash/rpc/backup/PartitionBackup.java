package dev.cohash.rpc.backup;

import java.util.List;

/**
 * One version of a partition in a backup. Its pieces, joined, are the bytes of a partition export.
 *
 * @param nodeId the node that wrote it; only that node's replica has the same pieces later
 */
public record PartitionBackup(int partitionIndex, long contentId, int nodeId, List<Piece> pieces) {
  /**
   * A range of a file in {@link BackupIndex#DATA_DIRECTORY_NAME}, which many backups may share.
   *
   * @param sha256 in hexadecimal
   */
  public record Piece(String fileName, long offset, long length, String sha256) {}
}
