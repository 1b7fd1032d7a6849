package dev.cohash.metadata.state;

import java.util.Set;

/**
 * The logs of the coordinators, compared with the state that this one has applied.
 *
 * @param memberIds as of that state
 * @param includedIds the members that have no command of this cluster which the state lacks
 * @param laterIds the members that have one. The remaining members did not respond.
 */
public record LogComparison(
    Set<Integer> memberIds, Set<Integer> includedIds, Set<Integer> laterIds) {}
