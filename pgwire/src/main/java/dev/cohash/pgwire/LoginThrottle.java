package dev.cohash.pgwire;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import java.net.InetAddress;
import java.time.Duration;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs wrong passwords, and limits their rate for each client address, and further for each role at
 * it. A right password waits as long as a wrong one, so a client learns nothing by leaving early or
 * by guessing in parallel. Thread-safe.
 */
public final class LoginThrottle {
  private static final Logger LOG = LoggerFactory.getLogger(LoginThrottle.class);
  private static final Duration MAX_DELAY = Duration.ofSeconds(10);
  private static final int MAX_CLIENT_COUNT = 100_000;
  private static final int MAX_NAME_LENGTH = 64;

  private record Client(String user, InetAddress address) {}

  /** Allows each key some failures at once, and then one for each interval. */
  private static final class FailureLimit<K> {
    private final int undelayedCount;
    private final Duration interval;

    /** The time at which the key's failures, at one for each interval, have all expired. */
    private final Cache<K, Long> expiryNanosByKey =
        CacheBuilder.newBuilder().maximumSize(MAX_CLIENT_COUNT).build();

    FailureLimit(int undelayedCount, Duration interval) {
      this.undelayedCount = undelayedCount;
      this.interval = interval;
    }

    Duration getDelay(K key, long nowNanos) {
      return getBacklog(key, nowNanos).minus(interval.multipliedBy(undelayedCount - 1));
    }

    void recordFailure(K key, long nowNanos) {
      expiryNanosByKey.put(key, nowNanos + getBacklog(key, nowNanos).plus(interval).toNanos());
    }

    private Duration getBacklog(K key, long nowNanos) {
      Long expiryNanos = expiryNanosByKey.getIfPresent(key);
      return Duration.ofNanos(expiryNanos == null ? 0 : Math.max(0, expiryNanos - nowNanos));
    }
  }

  private final Ticker clock;
  private final Consumer<Duration> sleeper;
  private final FailureLimit<Client> roleLimit = new FailureLimit<>(5, Duration.ofSeconds(1));

  /** Above the limit of a role, whose failures alone so never delay the others at its address. */
  private final FailureLimit<InetAddress> addressLimit =
      new FailureLimit<>(20, Duration.ofMillis(250));

  public LoginThrottle() {
    this(Ticker.systemTicker(), Uninterruptibles::sleepUninterruptibly);
  }

  LoginThrottle(Ticker clock, Consumer<Duration> sleeper) {
    this.clock = clock;
    this.sleeper = sleeper;
  }

  /** Waits for the client's turn, then fails with 28P01 unless {@code isPasswordValid}. */
  public void finishLogin(String user, InetAddress address, boolean isPasswordValid) {
    finishLogin(user, address, isPasswordValid, MAX_DELAY);
  }

  /** Fails at once with 53000, whatever the password, if the wait would exceed {@code timeout}. */
  public void finishLogin(
      String user, InetAddress address, boolean isPasswordValid, Duration timeout) {
    Client client = new Client(Ascii.truncate(user, MAX_NAME_LENGTH, ""), address);
    Duration delay = reserveTurn(client, isPasswordValid, timeout);
    if (delay.isPositive()) {
      sleeper.accept(delay);
    }
    if (!isPasswordValid) {
      LOG.warn(
          "Password authentication failed for user \"{}\" from {}",
          CharMatcher.javaIsoControl().replaceFrom(client.user(), '?'),
          address.getHostAddress());
      throw new SqlException(
          SqlState.INVALID_PASSWORD,
          "password authentication failed for user \"%s\"".formatted(user));
    }
  }

  private synchronized Duration reserveTurn(
      Client client, boolean isPasswordValid, Duration timeout) {
    long nowNanos = clock.read();
    Duration delay =
        Comparators.max(
            roleLimit.getDelay(client, nowNanos),
            addressLimit.getDelay(client.address(), nowNanos));
    if (delay.compareTo(MAX_DELAY) > 0) {
      throw new SqlException(
          SqlState.TOO_MANY_CONNECTIONS,
          "too many failed logins from this address; refusing user \"%s\"".formatted(client.user()),
          "Retry in %d seconds.".formatted(MAX_DELAY.toSeconds()));
    }
    if (delay.isPositive() && delay.compareTo(timeout) > 0) {
      throw new SqlException(
          SqlState.INSUFFICIENT_RESOURCES,
          "failed logins from this address would delay user \"%s\" past the deadline"
              .formatted(client.user()),
          "Retry in %d seconds, or send a token.".formatted(delay.toSeconds() + 1));
    }
    if (!isPasswordValid) {
      roleLimit.recordFailure(client, nowNanos);
      addressLimit.recordFailure(client.address(), nowNanos);
    }
    return delay;
  }
}
