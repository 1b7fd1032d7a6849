package dev.cohash.node.replication;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.CoalescedTask;
import dev.cohash.rpc.Futures;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.TransportException;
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
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a node follows a coordinator at an unknown address, or at that of a dropped one.
 * It was added, has moved or is about to, or it runs on a copy of the cluster's directories, which
 * has the same cluster id and this node's address. Confined to the event loop.
 */
final class CoordinatorAdmission {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

  private final Transport transport;
  private final List<Address> knownAddresses;
  private final CoalescedTask<Map<Address, ListCoordinators.Members>> memberLookup;
  private final Set<Address> refusedAddresses = new HashSet<>();
  private final Supplier<KnownCoordinators> storedCoordinators;

  /** The addresses whose process has passed {@link #checkRecipient}, until its connection ends. */
  private final Set<Address> recognizedAddresses = new HashSet<>();

  /** The lists of the processes at the stored addresses, in their own spelling. */
  private final Set<Address> reportedAddresses = new HashSet<>();

  private Set<Long> directoryIds;

  // As of the admitted poll with the highest revision.
  private long revision;
  private List<Address> groupAddresses = List.of();
  private List<Address> nonMemberAddresses;

  /**
   * Appends the admitted coordinators to {@code knownAddresses}. Those at the previous addresses of
   * {@code storedCoordinators} decide only while none of the known ones responds.
   */
  CoordinatorAdmission(
      Transport transport,
      List<Address> knownAddresses,
      Supplier<KnownCoordinators> storedCoordinators) {
    this.transport = transport;
    nonMemberAddresses = storedCoordinators.get().nonMemberAddresses();
    this.knownAddresses = knownAddresses;
    this.storedCoordinators = storedCoordinators;
    directoryIds = storedCoordinators.get().directoryIds();
    transport.addDisconnectListener(recognizedAddresses::remove);
    memberLookup =
        new CoalescedTask<>(
            () ->
                Futures.collectSuccesses(
                    KnownCoordinators.mergeAddresses(
                        listTrustedAddresses(), storedCoordinators.get().previousAddresses()),
                    address ->
                        transport.sendRequest(address, new ListCoordinators(), REQUEST_TIMEOUT)));
  }

  /** Fails with 55000 unless the sender belongs to the group of the known coordinators. */
  CompletableFuture<Void> admitSender(SyncRequest request) {
    return recognizeGroup(request.directoryIds(), request.memberAddresses())
        .thenCompose(
            isKnown -> {
              if (!isKnown) {
                recognizedAddresses.remove(request.coordinator());
                throw reportRefusal(request.coordinator());
              }
              return admitSenderOfKnownGroup(request);
            });
  }

  private CompletableFuture<Void> admitSenderOfKnownGroup(SyncRequest request) {
    List<Address> trustedAddresses = listTrustedAddresses();
    if (namesSender(trustedAddresses, request)) {
      recordPoll(request);
      return CompletableFuture.completedFuture(null);
    }
    return memberLookup
        .requestRun()
        .thenAccept(
            replies -> {
              replies.forEach(this::recordReply);
              List<Address> memberAddresses =
                  listMembers(
                      Maps.filterKeys(replies, trustedAddresses::contains).values(),
                      request.clusterId());
              if (memberAddresses.isEmpty()) {
                memberAddresses = listMembers(replies.values(), request.clusterId());
              }
              boolean hasMoved =
                  memberAddresses.isEmpty()
                      && !Collections.disjoint(trustedAddresses, request.previousAddresses());
              // The node's list may spell the addresses differently than the coordinators do.
              if (!hasMoved && !namesSender(memberAddresses, request)) {
                throw reportRefusal(request.coordinator());
              }
              recordPoll(request);
            });
  }

  /**
   * Fails with a {@link TransportException} if the process at {@code address} is of another group.
   * At the address of a non-member it must also list a member, as one that has been added since
   * does.
   */
  CompletableFuture<Void> checkRecipient(Address address) {
    boolean isNonMember = nonMemberAddresses.contains(address);
    if (!isNonMember && (directoryIds.isEmpty() || recognizedAddresses.contains(address))) {
      return CompletableFuture.completedFuture(null);
    }
    return transport
        .sendRequest(address, new ListCoordinators(), REQUEST_TIMEOUT)
        .thenCompose(
            members ->
                recognizeGroup(members.directoryIds(), members.addresses())
                    .thenAccept(
                        isKnown -> {
                          if (!isKnown
                              || (isNonMember
                                  && Collections.disjoint(
                                      listTrustedAddresses(), members.addresses()))) {
                            throw new TransportException(
                                address, reportRefusal(address).getMessage());
                          }
                          recognizedAddresses.add(address);
                          recordReply(address, members);
                        }));
  }

  /**
   * Returns what to store after the admitted {@code request}. That omits the addresses of a sender
   * which only previous addresses link to this node, since either of them may belong to a copy.
   */
  KnownCoordinators computeStoredCoordinators(SyncRequest request) {
    KnownCoordinators stored = storedCoordinators.get().replaceDirectoryIds(directoryIds);
    List<Address> memberAddresses =
        Stream.concat(stored.addresses().stream(), reportedAddresses.stream())
            .filter(address -> !request.nonMemberAddresses().contains(address))
            .toList();
    return namesSender(memberAddresses, request)
        ? stored.applyPoll(request, nonMemberAddresses)
        : stored;
  }

  private void recordReply(Address address, ListCoordinators.Members members) {
    if (storedCoordinators.get().addresses().contains(address)
        && isKnownGroup(members.directoryIds(), members.addresses())) {
      reportedAddresses.addAll(members.addresses());
    }
  }

  /**
   * An address may have passed to a copy since this node last heard of it, so it proves nothing by
   * itself. A group without a known id must have the node's whole list: it has lost its files, or
   * the node is part of the copy.
   */
  private boolean isKnownGroup(Set<Long> ids, List<Address> listedAddresses) {
    return directoryIds.isEmpty()
        || !Collections.disjoint(directoryIds, ids)
        || storedCoordinators.get().areAllMembersIn(listedAddresses);
  }

  /**
   * Like {@link #isKnownGroup}, but the group also has each address at which one of its processes
   * responds, since the node's list may spell them differently.
   */
  private CompletableFuture<Boolean> recognizeGroup(Set<Long> ids, List<Address> listedAddresses) {
    if (isKnownGroup(ids, listedAddresses)) {
      return CompletableFuture.completedFuture(true);
    }
    return memberLookup
        .requestRun()
        .thenApply(
            replies ->
                Maps.filterValues(
                        replies, members -> !Collections.disjoint(ids, members.directoryIds()))
                    .keySet())
        .thenApply(
            aliases ->
                isKnownGroup(
                    ids, KnownCoordinators.mergeAddresses(listedAddresses, List.copyOf(aliases))));
  }

  private List<Address> listTrustedAddresses() {
    return KnownCoordinators.mergeAddresses(knownAddresses, groupAddresses).stream()
        .filter(address -> !nonMemberAddresses.contains(address))
        .toList();
  }

  private List<Address> listMembers(Collection<ListCoordinators.Members> replies, long clusterId) {
    return replies.stream()
        .filter(members -> members.clusterId() == clusterId)
        .flatMap(members -> members.addresses().stream())
        .filter(address -> !nonMemberAddresses.contains(address))
        .toList();
  }

  private static boolean namesSender(List<Address> addresses, SyncRequest request) {
    return addresses.contains(request.coordinator())
        || !Collections.disjoint(addresses, request.memberAddresses());
  }

  /** A sender that is no member itself may not list any member, so its view is ignored. */
  private void recordPoll(SyncRequest request) {
    if (!directoryIds.containsAll(request.directoryIds())) {
      directoryIds = ImmutableSortedSet.copyOf(Sets.union(directoryIds, request.directoryIds()));
    }
    if (!knownAddresses.contains(request.coordinator())) {
      knownAddresses.add(request.coordinator());
    }
    if (request.revision() >= revision
        && !request.nonMemberAddresses().contains(request.coordinator())) {
      revision = request.revision();
      groupAddresses = request.memberAddresses();
      nonMemberAddresses = request.nonMemberAddresses();
    }
  }

  private SqlException reportRefusal(Address address) {
    String message =
        "the coordinator at %s is not in the group of this node's coordinators %s; it may run on a copy of the cluster's directories"
            .formatted(address, listTrustedAddresses());
    if (refusedAddresses.add(address)) {
      LoggerFactory.getLogger(CoordinatorAdmission.class)
          .warn("Refused a poll or an assignment: {}", message);
    }
    return new SqlException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, message);
  }
}
