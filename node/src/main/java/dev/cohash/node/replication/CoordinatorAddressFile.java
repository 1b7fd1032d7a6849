package dev.cohash.node.replication;

import dev.cohash.common.codec.RecordFile;
import dev.cohash.common.codec.StorageFormat;
import dev.cohash.common.error.SqlException;
import dev.cohash.rpc.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.LoggerFactory;

/**
 * Stores the addresses of the coordinators that a node has learned from a known one, so that it
 * finds them after a restart. Methods block.
 *
 * @param listedAddresses the node's {@code --coordinators}
 */
record CoordinatorAddressFile(Path file, List<Address> listedAddresses) {
  private static final RecordFile<StoredAddresses> FORMAT =
      new RecordFile<>(0x43484341, StorageFormat.VERSION, StoredAddresses.class);

  private record StoredAddresses(List<Address> listedAddresses, List<Address> knownAddresses) {}

  /**
   * Returns the listed addresses, followed by the learned ones. Those are void if the list has
   * changed, since a copy of the directory must not register with the original's coordinators.
   */
  List<Address> readAddresses() {
    try {
      if (Files.exists(file)) {
        StoredAddresses stored = FORMAT.readRecord(file);
        if (stored.listedAddresses().equals(listedAddresses)) {
          return stored.knownAddresses();
        }
      }
    } catch (IOException | SqlException exception) {
      LoggerFactory.getLogger(CoordinatorAddressFile.class)
          .warn("Cannot read {}; using only --coordinators", file, exception);
    }
    return listedAddresses;
  }

  void writeAddresses(List<Address> knownAddresses) {
    try {
      FORMAT.writeRecord(file, new StoredAddresses(listedAddresses, knownAddresses));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
