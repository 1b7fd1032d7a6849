package dev.cohash.node.replication;

import dev.cohash.rpc.Address;
import dev.cohash.rpc.replication.SyncRequest;
import java.util.List;
import java.util.stream.Stream;

/**
 * The addresses of coordinators that a node keeps across restarts.
 *
 * @param addresses the node's {@code --coordinators}, followed by those that it has learned
 * @param previousAddresses those from before a change of that list, until one of {@code addresses}
 *     polls. The node does not register there by itself, since it may run on a copy of a directory
 *     and those coordinators belong to the original.
 * @param nonMemberAddresses those of coordinators that were dropped or have not been added yet
 */
record KnownCoordinators(
    List<Address> addresses, List<Address> previousAddresses, List<Address> nonMemberAddresses) {
  static KnownCoordinators createFromList(List<Address> listedAddresses) {
    return new KnownCoordinators(List.copyOf(listedAddresses), List.of(), List.of());
  }

  KnownCoordinators replaceList(List<Address> listedAddresses) {
    return new KnownCoordinators(
        listedAddresses, mergeAddresses(previousAddresses, addresses), List.of());
  }

  /** Ignores {@code request} unless its sender is in {@code addresses}. */
  KnownCoordinators applyPoll(SyncRequest request, List<Address> currentNonMemberAddresses) {
    return addresses.contains(request.coordinator())
        ? new KnownCoordinators(
            mergeAddresses(addresses, request.memberAddresses()),
            List.of(),
            currentNonMemberAddresses)
        : this;
  }

  static List<Address> mergeAddresses(List<Address> first, List<Address> second) {
    return Stream.concat(first.stream(), second.stream()).distinct().toList();
  }
}
