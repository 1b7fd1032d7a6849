package dev.cohash.node.replication;

import com.google.common.collect.Maps;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.CoalescedTask;
import dev.cohash.rpc.Futures;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.replication.ListCoordinators;
import dev.cohash.rpc.replication.SyncRequest;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a node follows a coordinator that polls it from an unknown address. That one was
 * added, has moved or is about to, or it runs on a copy of the cluster's directories, which has the
 * same cluster id and this node's address. Confined to the event loop.
 */
final class CoordinatorAdmission {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

  private final List<Address> knownAddresses;
  private final CoalescedTask<Map<Address, ListCoordinators.Members>> memberLookup;
  private final Set<Address> refusedAddresses = new HashSet<>();

  /**
   * Appends the admitted coordinators to {@code knownAddresses}. Those at {@code previousAddresses}
   * decide only while none of the known ones responds.
   */
  CoordinatorAdmission(
      Transport transport,
      List<Address> knownAddresses,
      Supplier<List<Address>> previousAddresses) {
    this.knownAddresses = knownAddresses;
    memberLookup =
        new CoalescedTask<>(
            () ->
                Futures.collectSuccesses(
                    KnownCoordinators.mergeAddresses(knownAddresses, previousAddresses.get()),
                    address ->
                        transport.sendRequest(address, new ListCoordinators(), REQUEST_TIMEOUT)));
  }

  /** Fails with 55000 unless the sender belongs to the group of the known coordinators. */
  CompletableFuture<Void> admitSender(SyncRequest request) {
    if (namesSender(knownAddresses, request)) {
      addAddress(request.coordinator());
      return CompletableFuture.completedFuture(null);
    }
    return memberLookup
        .requestRun()
        .thenAccept(
            replies -> {
              List<Address> memberAddresses =
                  listMembers(
                      Maps.filterKeys(replies, knownAddresses::contains).values(),
                      request.clusterId());
              if (memberAddresses.isEmpty()) {
                memberAddresses = listMembers(replies.values(), request.clusterId());
              }
              boolean hasMoved =
                  memberAddresses.isEmpty()
                      && !Collections.disjoint(knownAddresses, request.previousAddresses());
              // The node's list may spell the addresses differently than the coordinators do.
              if (!hasMoved && !namesSender(memberAddresses, request)) {
                throw reportRefusal(request.coordinator());
              }
              addAddress(request.coordinator());
            });
  }

  private static List<Address> listMembers(
      Collection<ListCoordinators.Members> replies, long clusterId) {
    return replies.stream()
        .filter(members -> members.clusterId() == clusterId)
        .flatMap(members -> members.addresses().stream())
        .toList();
  }

  private static boolean namesSender(List<Address> addresses, SyncRequest request) {
    return addresses.contains(request.coordinator())
        || !Collections.disjoint(addresses, request.memberAddresses());
  }

  private void addAddress(Address address) {
    if (!knownAddresses.contains(address)) {
      knownAddresses.add(address);
    }
  }

  private SqlException reportRefusal(Address address) {
    String message =
        "the coordinator at %s is not in the group of this node's coordinators %s; it may run on a copy of the cluster's directories"
            .formatted(address, knownAddresses);
    if (refusedAddresses.add(address)) {
      LoggerFactory.getLogger(CoordinatorAdmission.class).warn("Refused a poll: {}", message);
    }
    return new SqlException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, message);
  }
}
