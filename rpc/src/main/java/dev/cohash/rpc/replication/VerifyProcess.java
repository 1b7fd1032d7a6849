package dev.cohash.rpc.replication;

import dev.cohash.rpc.Acknowledgement;
import dev.cohash.rpc.Request;
import java.time.Duration;

/**
 * Tells a node that {@code version} includes every change that was acknowledged before its process
 * started. Once the process has acted on that version, no restore of its disk affects its reports.
 * That holds for {@link #VALIDITY}, in which no operator can replace the witnesses without it.
 */
public record VerifyProcess(long processId, MetadataVersion version)
    implements Request<Acknowledgement> {
  /** Counts from the node's report that caused the request. */
  public static final Duration VALIDITY = Duration.ofMinutes(1);
}
