package dev.cohash.metadata.raft;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cohash.common.codec.RecordFile;
import dev.cohash.common.codec.StorageFormat;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.Request;
import dev.cohash.rpc.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the coordinators connected while they restart in turn with a changed {@code
 * --coordinators}. A restarted one finds the others at the addresses that it has stored, and
 * announces its new one. A listed address has priority whenever it responds. The coordinators also
 * share the ids of their directories, by which nodes recognize them at any address. Thread-safe.
 */
final class CoordinatorLocator implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(CoordinatorLocator.class);
  private static final RecordFile<StoredAddresses> FORMAT =
      new RecordFile<>(0x43484349, StorageFormat.VERSION, StoredAddresses.class);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration ANNOUNCEMENT_TIMEOUT = PROBE_TIMEOUT.multipliedBy(3);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);

  private record StoredAddresses(List<Address> addresses, Set<Long> directoryIds) {}

  private record Identity(int coordinatorIndex, long clusterId) {}

  private record ReadIdentity() implements Request<Identity> {}

  /** Returns the receiver's identity, once it sends its messages for {@code sender} there. */
  private record AnnounceAddress(Identity sender, Address address) implements Request<Identity> {}

  private record DirectoryIds(Set<Long> ids) {}

  /** Fails unless the receiver lists {@code sender}, which a copy of the cluster does not. */
  private record ExchangeDirectoryIds(Address sender, Set<Long> ids)
      implements Request<DirectoryIds> {}

  private final Transport transport;
  private final LongSupplier clusterId;
  private final int ownIndex;
  private final Path file;
  private final List<Address> listedAddresses;
  private final List<Address> previousAddresses;
  private final List<Address> currentAddresses;

  /** Where each coordinator was last known to be. This one's changes once all know the new one. */
  private final List<Address> knownAddresses;

  /** The coordinators that may not know this one's address. */
  private final Set<Integer> uninformedIndexes = new HashSet<>();

  private StoredAddresses storedAddresses;
  private volatile Set<Long> directoryIds;
  private volatile boolean isClosed;

  /** {@code clusterId} returns 0 while the log has not created a cluster. */
  CoordinatorLocator(MetadataConfig config, Transport transport, LongSupplier clusterId) {
    this.transport = transport;
    this.clusterId = clusterId;
    ownIndex = config.coordinatorIndex();
    file = config.dataDirectory().resolve("coordinators");
    listedAddresses = config.coordinatorAddresses();
    currentAddresses = new CopyOnWriteArrayList<>(listedAddresses);
    knownAddresses = new CopyOnWriteArrayList<>(listedAddresses);
    storedAddresses = readAddresses();
    previousAddresses = storedAddresses.addresses();
    directoryIds =
        storedAddresses.directoryIds().isEmpty()
            ? Set.of(new SecureRandom().nextLong())
            : storedAddresses.directoryIds();
    for (int index = 0;
        index < Math.min(previousAddresses.size(), listedAddresses.size());
        index++) {
      knownAddresses.set(index, previousAddresses.get(index));
    }
  }

  /** Returns a live view of the address at which to reach each listed coordinator. */
  List<Address> getAddresses() {
    return Collections.unmodifiableList(currentAddresses);
  }

  List<Address> getPreviousAddresses() {
    return previousAddresses;
  }

  Set<Long> getDirectoryIds() {
    return directoryIds;
  }

  /** Call it once the data directory exists, and is known to be this coordinator's. */
  synchronized void start() {
    transport.registerBlockingHandler(ReadIdentity.class, _ -> getIdentity());
    transport.registerBlockingHandler(AnnounceAddress.class, this::acceptAnnouncement);
    transport.registerBlockingHandler(ExchangeDirectoryIds.class, this::acceptDirectoryIds);
    if (hasMoved(ownIndex)) {
      IntStream.range(0, listedAddresses.size()).forEach(uninformedIndexes::add);
      uninformedIndexes.remove(ownIndex);
    }
    if (uninformedIndexes.isEmpty()) {
      knownAddresses.set(ownIndex, listedAddresses.get(ownIndex));
    }
    storeAddresses();
    for (int index = 0; index < listedAddresses.size(); index++) {
      int peerIndex = index;
      if (peerIndex != ownIndex) {
        Thread.startVirtualThread(() -> trackCoordinator(peerIndex));
        Thread.startVirtualThread(() -> exchangeDirectoryIds(peerIndex));
      }
    }
  }

  @Override
  public synchronized void close() {
    isClosed = true;
  }

  private void trackCoordinator(int index) {
    for (; !isClosed; Uninterruptibles.sleepUninterruptibly(RETRY_INTERVAL)) {
      if (isSettled(index) || clusterId.getAsLong() == 0) {
        continue;
      }
      Request<Identity> announcement =
          new AnnounceAddress(getIdentity(), listedAddresses.get(ownIndex));
      for (Address address : listCandidates(index)) {
        if (isAnsweredBy(index, address, announcement, ANNOUNCEMENT_TIMEOUT)) {
          recordAddress(index, address);
          break;
        }
      }
    }
  }

  /** One exchange suffices, since a coordinator with a new directory starts its own. */
  private void exchangeDirectoryIds(int index) {
    for (; !isClosed; Uninterruptibles.sleepUninterruptibly(RETRY_INTERVAL)) {
      DirectoryIds reply =
          transport
              .sendRequest(
                  currentAddresses.get(index),
                  new ExchangeDirectoryIds(listedAddresses.get(ownIndex), directoryIds),
                  ANNOUNCEMENT_TIMEOUT)
              .exceptionally(_ -> null)
              .join();
      if (reply != null) {
        addDirectoryIds(reply.ids());
        return;
      }
    }
  }

  private DirectoryIds acceptDirectoryIds(ExchangeDirectoryIds request) {
    if (!currentAddresses.contains(request.sender())) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "coordinator %d does not list %s".formatted(ownIndex, request.sender()));
    }
    addDirectoryIds(request.ids());
    return new DirectoryIds(directoryIds);
  }

  private synchronized void addDirectoryIds(Set<Long> ids) {
    directoryIds = ImmutableSortedSet.copyOf(Sets.union(directoryIds, ids));
    storeAddresses();
  }

  private synchronized boolean isSettled(int index) {
    return !hasMoved(index) && !uninformedIndexes.contains(index);
  }

  private boolean hasMoved(int index) {
    return !knownAddresses.get(index).equals(listedAddresses.get(index));
  }

  /** Omits a previous address that the list now has for another index. */
  private List<Address> listCandidates(int index) {
    List<Address> candidates = new ArrayList<>(List.of(listedAddresses.get(index)));
    Address knownAddress = knownAddresses.get(index);
    if (!listedAddresses.contains(knownAddress)) {
      candidates.add(knownAddress);
    }
    return candidates;
  }

  /** Refuses a second process with one index, such as one on a copy of the sender's directory. */
  private Identity acceptAnnouncement(AnnounceAddress announcement) {
    int index = announcement.sender().coordinatorIndex();
    Address address = announcement.address();
    checkState(
        index != ownIndex
            && index < listedAddresses.size()
            && HistoryGuard.isSameCluster(clusterId.getAsLong(), announcement.sender().clusterId()),
        "%s is no other coordinator of this cluster",
        announcement.sender());
    if (!address.equals(listedAddresses.get(index))
        && !address.equals(currentAddresses.get(index))) {
      checkState(
          !listedAddresses.contains(address)
              && listCandidates(index).stream()
                  .noneMatch(
                      other ->
                          !other.equals(address)
                              && isAnsweredBy(index, other, new ReadIdentity(), PROBE_TIMEOUT)),
          "coordinator %s is not at %s",
          index,
          address);
    }
    setAddress(index, address);
    return getIdentity();
  }

  private boolean isAnsweredBy(
      int index, Address address, Request<Identity> request, Duration timeout) {
    return transport
        .sendRequest(address, request, timeout)
        .handle(
            (identity, failure) ->
                failure == null
                    && identity.coordinatorIndex() == index
                    && HistoryGuard.isSameCluster(clusterId.getAsLong(), identity.clusterId()))
        .join();
  }

  private Identity getIdentity() {
    return new Identity(ownIndex, clusterId.getAsLong());
  }

  /** Records that coordinator {@code index} has accepted an announcement at {@code address}. */
  private synchronized void recordAddress(int index, Address address) {
    if (uninformedIndexes.remove(index) && uninformedIndexes.isEmpty()) {
      knownAddresses.set(ownIndex, listedAddresses.get(ownIndex));
    }
    setAddress(index, address);
  }

  private synchronized void setAddress(int index, Address address) {
    if (!currentAddresses.set(index, address).equals(address)) {
      LOGGER.info("Coordinator {} is at {}", index, address);
    }
    knownAddresses.set(index, address);
    storeAddresses();
  }

  private StoredAddresses readAddresses() {
    try {
      if (Files.exists(file)) {
        return FORMAT.readRecord(file);
      }
    } catch (IOException | SqlException exception) {
      LOGGER.warn("Cannot read {}; using only --coordinators", file, exception);
    }
    return new StoredAddresses(List.of(), Set.of());
  }

  private synchronized void storeAddresses() {
    StoredAddresses addresses = new StoredAddresses(List.copyOf(knownAddresses), directoryIds);
    if (!isClosed && !addresses.equals(storedAddresses)) {
      storedAddresses = addresses;
      try {
        FORMAT.writeRecord(file, addresses);
      } catch (IOException exception) {
        LOGGER.warn("Cannot write {}", file, exception);
      }
    }
  }
}
