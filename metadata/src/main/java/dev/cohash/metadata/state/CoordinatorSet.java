package dev.cohash.metadata.state;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Sets;
import java.util.List;
import java.util.Set;

/**
 * The members of the Raft group, by their index in {@code --coordinators}.
 *
 * @param previousIds the members before a change that is in progress; otherwise empty
 */
public record CoordinatorSet(Set<Integer> ids, Set<Integer> previousIds) {
  public CoordinatorSet {
    ids = ImmutableSortedSet.copyOf(ids);
    previousIds = ImmutableSortedSet.copyOf(previousIds);
  }

  /** Returns the sets of which a quorum needs a majority each. */
  public List<Set<Integer>> listVotingSets() {
    return previousIds.isEmpty() ? List.of(ids) : List.of(ids, previousIds);
  }

  public boolean hasQuorum(Set<Integer> respondingIds) {
    return listVotingSets().stream()
        .allMatch(set -> Sets.intersection(set, respondingIds).size() > set.size() / 2);
  }

  /** Returns the current and the previous members, in ascending order. */
  public List<Integer> listAllIds() {
    return Sets.union(ids, previousIds).stream().sorted().toList();
  }
}
