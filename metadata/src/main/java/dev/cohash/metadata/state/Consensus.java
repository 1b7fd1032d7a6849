package dev.cohash.metadata.state;

import dev.cohash.common.access.Revocation;
import dev.cohash.rpc.Address;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Replicates a {@link MetadataStore}. Methods do not block; futures complete on the event loop. */
public interface Consensus {
  /**
   * Appends {@code command} to the log, retrying until {@code timeout}. Fails with the command's
   * error if it is rejected, and with 08007 if its outcome is unknown.
   */
  CompletableFuture<CommandResult> submitCommand(Command command, Duration timeout);

  /**
   * Returns a state that includes every command which completed before this call. Fails if no
   * quorum confirms one within {@code timeout}.
   */
  CompletableFuture<MetadataState> readLatestState(Duration timeout);

  /**
   * Like {@link #readLatestState}, from a majority of verified coordinators. A disk restored from a
   * backup then cannot form a majority with one that lags.
   */
  CompletableFuture<MetadataState> readVerifiedState(Duration timeout);

  /** Asks every member once for the end of its log. Needs no quorum, and does not fail. */
  CompletableFuture<LogComparison> compareLogs(Duration timeout);

  /** Returns the state that this coordinator has applied. */
  MetadataState getLocalState();

  /** Returns the address at which to reach each listed coordinator. */
  List<Address> getAddresses();

  /** Returns the coordinators' addresses that this one had stored when its process started. */
  List<Address> getPreviousAddresses();

  /** Returns the addresses of the listed coordinators that the local state has as no members. */
  List<Address> listNonMemberAddresses();

  /** Returns the ids by which nodes tell this group from one that runs on a copy of its log. */
  Set<Long> getDirectoryIds();

  /** Returns the recent revocations that this process has applied after {@code catalogVersion}. */
  List<Revocation> listRevocationsAfter(long catalogVersion);

  /** Returns whether this coordinator believes that it leads. Only efficiency depends on it. */
  boolean isLeader();
}
