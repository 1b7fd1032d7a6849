package dev.cohash.dispatch.protocol;

import dev.cohash.rpc.Address;
import java.util.List;

/** A node merges its own held results, and what its children merge. */
public record MergeTree(Address node, List<Long> resultIds, List<MergeTree> children) {}
