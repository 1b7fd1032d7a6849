package dev.cohash.bench.verify;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.cohash.demo.client.LabeledAnswer;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One entry of a history. Times are on the clients' one monotonic clock. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
sealed interface Event {
  record Span(long startMicros, long endMicros) {
    @JsonIgnore
    Duration getDuration() {
      return Duration.of(endMicros - startMicros, ChronoUnit.MICROS);
    }
  }

  record Failure(String sqlState, String message) {
    boolean indicatesLostConnection() {
      return sqlState.startsWith("08");
    }
  }

  /** Precedes the first attempt to send a batch. Its statements read {@code pinnedVersion}. */
  record Batch(long batchIndex, @Nullable Long pinnedVersion, List<Mutation> mutations)
      implements Event {}

  enum Outcome {
    ACKNOWLEDGED,
    /** Acknowledged with the notice that the batch id had committed earlier. */
    REPEATED,
    /** This attempt is known to have stored nothing. */
    FAILED,
    UNKNOWN
  }

  /** {@code loadVersion} is that of the notice of a repeat. */
  record Attempt(
      long batchIndex,
      int coordinatorIndex,
      Span span,
      Outcome outcome,
      @Nullable Long loadVersion,
      @Nullable Failure failure)
      implements Event {}

  /** The version at which the cluster says, after the run, that a batch committed; or null. */
  record Resolution(long batchIndex, @Nullable Long loadVersion) implements Event {}

  record Request(
      @JsonIgnore ModelQuery query,
      boolean requiresExact,
      int samplePercent,
      @Nullable Long pinnedVersion,
      int deadlineMillis) {
    @JsonProperty
    String getQueryName() {
      return query.name();
    }
  }

  /** Exactly one of {@code answer} and {@code failure} is null. */
  record Query(
      Request request,
      int coordinatorIndex,
      Span span,
      @Nullable LabeledAnswer answer,
      @Nullable Failure failure)
      implements Event {}

  /** The last attempt of a step of {@link SchemaClient}; {@code message} is that of its error. */
  record SchemaStep(String sql, Span span, String expected, String actual, String message)
      implements Event {}

  /** A successful read of {@code cohash.cluster}, for which the coordinator polls every node. */
  record Probe(int coordinatorIndex, Span span, int availablePartitionCount) implements Event {}

  /**
   * A step of the fault injector, and the state of the cluster until the next one.
   *
   * @param availablePartitionCount partitions with a replica that was current and is not impaired
   */
  record Fault(
      long timeMicros,
      String description,
      Set<String> impairedProcessIds,
      int availablePartitionCount)
      implements Event {}
}
