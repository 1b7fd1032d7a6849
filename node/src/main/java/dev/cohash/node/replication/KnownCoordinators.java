package dev.cohash.node.replication;

import dev.cohash.rpc.Address;
import dev.cohash.rpc.replication.SyncRequest;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The addresses of coordinators that a node keeps across restarts.
 *
 * @param addresses the node's {@code --coordinators}, followed by those that it has learned
 * @param previousAddresses those from before a change of that list, until one of {@code addresses}
 *     polls. The node does not register there by itself, since it may run on a copy of a directory
 *     and those coordinators belong to the original.
 * @param nonMemberAddresses those of coordinators that were dropped or have not been added yet
 * @param directoryIds those of all admitted polls
 */
record KnownCoordinators(
    List<Address> addresses,
    List<Address> previousAddresses,
    List<Address> nonMemberAddresses,
    Set<Long> directoryIds) {
  static KnownCoordinators createFromList(List<Address> listedAddresses) {
    return new KnownCoordinators(List.copyOf(listedAddresses), List.of(), List.of(), Set.of());
  }

  KnownCoordinators replaceList(List<Address> listedAddresses) {
    return new KnownCoordinators(
        listedAddresses, mergeAddresses(previousAddresses, addresses), List.of(), directoryIds);
  }

  /**
   * The sender of {@code request} must be in the group of the coordinators at {@code addresses}.
   */
  KnownCoordinators applyPoll(SyncRequest request, List<Address> currentNonMemberAddresses) {
    return new KnownCoordinators(
        mergeAddresses(addresses, request.memberAddresses()),
        List.of(),
        currentNonMemberAddresses,
        directoryIds);
  }

  KnownCoordinators replaceDirectoryIds(Set<Long> ids) {
    return new KnownCoordinators(addresses, previousAddresses, nonMemberAddresses, ids);
  }

  /** Returns whether {@code list} has each of {@code addresses} that may be a member's. */
  boolean areAllMembersIn(List<Address> list) {
    return addresses.stream()
        .allMatch(address -> list.contains(address) || nonMemberAddresses.contains(address));
  }

  static List<Address> mergeAddresses(List<Address> first, List<Address> second) {
    return Stream.concat(first.stream(), second.stream()).distinct().toList();
  }
}
