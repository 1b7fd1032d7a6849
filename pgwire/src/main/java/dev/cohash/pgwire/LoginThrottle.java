package dev.cohash.pgwire;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import java.net.InetAddress;
import java.time.Duration;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs wrong passwords, and limits their rate for each role and client address. A right password
 * waits as long as a wrong one, so a client learns nothing by leaving early or by guessing in
 * parallel. Thread-safe.
 */
public final class LoginThrottle {
  private static final Logger LOG = LoggerFactory.getLogger(LoginThrottle.class);
  private static final Duration FAILURE_INTERVAL = Duration.ofSeconds(1);
  private static final int UNDELAYED_FAILURE_COUNT = 5;
  private static final Duration MAX_DELAY = Duration.ofSeconds(10);
  private static final int MAX_CLIENT_COUNT = 100_000;
  private static final int MAX_NAME_LENGTH = 64;

  private record Client(String user, InetAddress address) {}

  private final Ticker clock;
  private final Consumer<Duration> sleeper;

  /** The time at which the client's failures, at one for each interval, have all expired. */
  private final Cache<Client, Long> expiryNanosByClient =
      CacheBuilder.newBuilder().maximumSize(MAX_CLIENT_COUNT).build();

  public LoginThrottle() {
    this(Ticker.systemTicker(), Uninterruptibles::sleepUninterruptibly);
  }

  LoginThrottle(Ticker clock, Consumer<Duration> sleeper) {
    this.clock = clock;
    this.sleeper = sleeper;
  }

  /** Waits for the client's turn, then fails with 28P01 unless {@code isPasswordValid}. */
  public void finishLogin(String user, InetAddress address, boolean isPasswordValid) {
    Client client = new Client(Ascii.truncate(user, MAX_NAME_LENGTH, ""), address);
    Duration delay = reserveTurn(client, isPasswordValid);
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

  private synchronized Duration reserveTurn(Client client, boolean isPasswordValid) {
    long nowNanos = clock.read();
    Long expiryNanos = expiryNanosByClient.getIfPresent(client);
    Duration backlog =
        Duration.ofNanos(expiryNanos == null ? 0 : Math.max(0, expiryNanos - nowNanos));
    Duration delay = backlog.minus(FAILURE_INTERVAL.multipliedBy(UNDELAYED_FAILURE_COUNT - 1));
    if (delay.compareTo(MAX_DELAY) > 0) {
      throw new SqlException(
          SqlState.TOO_MANY_CONNECTIONS,
          "too many failed logins for user \"%s\" from this address".formatted(client.user()),
          "Retry in %d seconds.".formatted(MAX_DELAY.toSeconds()));
    }
    if (!isPasswordValid) {
      expiryNanosByClient.put(client, nowNanos + backlog.plus(FAILURE_INTERVAL).toNanos());
    }
    return delay;
  }
}
