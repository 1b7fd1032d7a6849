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
import java.util.Optional;
import java.util.OptionalInt;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores a node's {@link KnownCoordinators}. Methods block.
 *
 * @param listedAddresses the node's {@code --coordinators}
 * @param port that on which the node listens
 */
record CoordinatorAddressFile(Path file, List<Address> listedAddresses, int port) {
  private static final Logger LOGGER = LoggerFactory.getLogger(CoordinatorAddressFile.class);
  private static final RecordFile<StoredAddresses> FORMAT =
      new RecordFile<>(0x4348434B, StorageFormat.VERSION, StoredAddresses.class);

  private record StoredAddresses(
      List<Address> listedAddresses, KnownCoordinators coordinators, int port) {}

  /**
   * Returns the node's last port if no coordinator of {@code listedAddresses} has polled it yet.
   */
  static OptionalInt findPreviousPort(Path file, List<Address> listedAddresses) {
    return readFile(file).stream()
        .filter(
            stored ->
                !stored.listedAddresses().equals(listedAddresses)
                    || !stored.coordinators().previousAddresses().isEmpty())
        .mapToInt(StoredAddresses::port)
        .findFirst();
  }

  /**
   * Also stores a new {@code listedAddresses} or {@code port}, which a start with another list
   * needs.
   */
  KnownCoordinators loadAddresses() {
    KnownCoordinators coordinators = KnownCoordinators.createFromList(listedAddresses);
    StoredAddresses stored = readFile(file).orElse(null);
    if (stored != null) {
      boolean hasSameList = stored.listedAddresses().equals(listedAddresses);
      coordinators =
          hasSameList ? stored.coordinators() : stored.coordinators().replaceList(listedAddresses);
      if (hasSameList && stored.port() == port) {
        return coordinators;
      }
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
      FORMAT.writeRecord(file, new StoredAddresses(listedAddresses, coordinators, port));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static Optional<StoredAddresses> readFile(Path file) {
    try {
      return Files.exists(file) ? Optional.of(FORMAT.readRecord(file)) : Optional.empty();
    } catch (IOException | SqlException exception) {
      LOGGER.warn("Cannot read {}; using only --coordinators", file, exception);
      return Optional.empty();
    }
  }
}
