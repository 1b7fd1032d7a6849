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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores a node's {@link KnownCoordinators}. Methods block.
 *
 * @param listedAddresses the node's {@code --coordinators}
 */
record CoordinatorAddressFile(Path file, List<Address> listedAddresses) {
  private static final Logger LOGGER = LoggerFactory.getLogger(CoordinatorAddressFile.class);
  private static final RecordFile<StoredAddresses> FORMAT =
      new RecordFile<>(0x43484341, StorageFormat.VERSION, StoredAddresses.class);

  private record StoredAddresses(List<Address> listedAddresses, KnownCoordinators coordinators) {}

  /** Also stores a new {@code listedAddresses}, which a start with another list needs. */
  KnownCoordinators loadAddresses() {
    KnownCoordinators coordinators = KnownCoordinators.createFromList(listedAddresses);
    try {
      if (Files.exists(file)) {
        StoredAddresses stored = FORMAT.readRecord(file);
        if (stored.listedAddresses().equals(listedAddresses)) {
          return stored.coordinators();
        }
        coordinators = stored.coordinators().replaceList(listedAddresses);
      }
    } catch (IOException | SqlException exception) {
      LOGGER.warn("Cannot read {}; using only --coordinators", file, exception);
    }
    try {
      writeAddresses(coordinators);
    } catch (UncheckedIOException exception) {
      LOGGER.warn("Cannot write {}", file, exception);
    }
    return coordinators;
  }

  void writeAddresses(KnownCoordinators coordinators) {
    try {
      FORMAT.writeRecord(file, new StoredAddresses(listedAddresses, coordinators));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
