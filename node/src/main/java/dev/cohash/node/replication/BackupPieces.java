package dev.cohash.node.replication;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.cohash.rpc.backup.PartitionBackup;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.function.Consumer;

/** Reads the pieces in the data directory of a backup. Blocks. */
public final class BackupPieces {
  private static final int BLOCK_BYTES = 1 << 20;

  private BackupPieces() {}

  /** Passes on the bytes of {@code piece}, and then fails if they do not have its hash. */
  public static void readPiece(
      Path dataDirectory, PartitionBackup.Piece piece, Consumer<byte[]> consumer)
      throws IOException {
    Hasher hasher = Hashing.sha256().newHasher();
    try (RandomAccessFile file =
        new RandomAccessFile(dataDirectory.resolve(piece.fileName()).toFile(), "r")) {
      file.seek(piece.offset());
      for (long offset = 0; offset < piece.length(); offset += BLOCK_BYTES) {
        byte[] bytes = new byte[(int) Math.min(BLOCK_BYTES, piece.length() - offset)];
        file.readFully(bytes);
        hasher.putBytes(bytes);
        consumer.accept(bytes);
      }
    }
    String hash = hasher.hash().toString();
    if (!hash.equals(piece.sha256())) {
      throw new IOException(
          "the %d bytes at offset %d have the SHA-256 %s, expected %s"
              .formatted(piece.length(), piece.offset(), hash, piece.sha256()));
    }
  }
}
