package dev.cohash.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import dev.cohash.common.error.SqlState;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The requests that have a {@code request_id}. Browsers and proxies resend a POST whose connection
 * closes, so a resend of a request that may have committed gets the first response. A cancellation
 * has its own connection, and may arrive before its request. Thread-safe.
 */
final class RequestRegistry {
  private static final Duration RETENTION_PERIOD = Duration.ofHours(1);

  /** For each role, so that no role evicts the entries of another. */
  private static final int MAX_RETAINED_COUNT = 10_000;

  /** Stands for a request that failed without a result, and so may have committed. */
  private static final RecordedResponse LOST_RESPONSE =
      new RecordedResponse(
          Response.createJson(
              503,
              Map.of(
                  "error",
                  new Response.ErrorDetail(
                      SqlState.TRANSACTION_RESOLUTION_UNKNOWN.getCode(),
                      "an earlier copy of the request failed without a result, and may have committed",
                      "Check whether it took effect before you send it with another request_id."),
                  "repeated",
                  true)),
          null);

  /** Includes the role's id, so that no other role can cancel or read the request. */
  private record RequestKey(long roleId, HashCode idHash) {
    RequestKey(long roleId, String requestId) {
      this(roleId, Hashing.sha256().hashString(requestId, UTF_8));
    }
  }

  private record RecordedResponse(Response response, @Nullable String unresolvedBatchId) {}

  /** {@code responsesByBodyHash} is keyed by the whole body, which contains the id. */
  private record RoleHistory(
      Cache<HashCode, RecordedResponse> responsesByBodyHash,
      Cache<HashCode, Boolean> cancelledIdHashes) {}

  private final Map<RequestKey, Runnable> cancellersByKey = new HashMap<>();
  private final LoadingCache<Long, RoleHistory> historiesByUser =
      CacheBuilder.newBuilder()
          .expireAfterAccess(RETENTION_PERIOD)
          .build(CacheLoader.from(() -> new RoleHistory(createCache(), createCache())));

  /**
   * Returns the result of {@code script}, or of an earlier request with the same {@code body} that
   * may have committed. One whose outcome is unknown under a batch id runs again to resolve it, and
   * {@code script} gets that id. {@code canceller} runs first if the id has been cancelled.
   */
  Response runRequest(
      long roleId,
      String requestId,
      byte[] body,
      Runnable canceller,
      Function<@Nullable String, ScriptResult> script) {
    RequestKey key = new RequestKey(roleId, requestId);
    HashCode bodyHash = Hashing.sha256().hashBytes(body);
    RecordedResponse earlier;
    synchronized (this) {
      RoleHistory history = historiesByUser.getUnchecked(roleId);
      earlier = history.responsesByBodyHash().getIfPresent(bodyHash);
      if (earlier != null && earlier.unresolvedBatchId() == null) {
        return earlier.response();
      }
      if (cancellersByKey.putIfAbsent(key, canceller) != null) {
        throw new HttpException(409, "request_id \"%s\" is in use".formatted(requestId));
      }
      if (history.cancelledIdHashes().getIfPresent(key.idHash()) != null) {
        canceller.run();
      }
    }
    RecordedResponse recorded = LOST_RESPONSE;
    try {
      ScriptResult result = script.apply(earlier == null ? null : earlier.unresolvedBatchId());
      if (!result.writes().mayHaveCommitted()) {
        recorded = earlier;
        return earlier == null ? result.toResponse() : earlier.response();
      }
      recorded = new RecordedResponse(result.toRepeatedResponse(), result.unresolvedBatchId());
      return result.toResponse();
    } finally {
      synchronized (this) {
        if (recorded != null) {
          historiesByUser.getUnchecked(roleId).responsesByBodyHash().put(bodyHash, recorded);
        }
        cancellersByKey.remove(key);
      }
    }
  }

  /** Cancels the running and later requests with the id, and returns whether one was running. */
  boolean cancelRequest(long roleId, String requestId) {
    RequestKey key = new RequestKey(roleId, requestId);
    Runnable canceller;
    synchronized (this) {
      historiesByUser.getUnchecked(roleId).cancelledIdHashes().put(key.idHash(), true);
      canceller = cancellersByKey.get(key);
    }
    if (canceller != null) {
      canceller.run();
    }
    return canceller != null;
  }

  /** With one segment, the cache evicts only at its full size. */
  private static <V> Cache<HashCode, V> createCache() {
    return CacheBuilder.newBuilder()
        .concurrencyLevel(1)
        .maximumSize(MAX_RETAINED_COUNT)
        .expireAfterWrite(RETENTION_PERIOD)
        .build();
  }
}
