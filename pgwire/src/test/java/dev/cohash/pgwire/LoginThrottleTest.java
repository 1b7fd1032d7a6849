package dev.cohash.pgwire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.base.Ticker;
import com.google.common.net.InetAddresses;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoginThrottleTest {
  private static final InetAddress ADDRESS = InetAddress.getLoopbackAddress();

  private long nowNanos;
  private final Ticker clock =
      new Ticker() {
        @Override
        public long read() {
          return nowNanos;
        }
      };

  @Test
  void allowsOneWrongPasswordASecondAfterTheFirstFew() {
    LoginThrottle throttle = new LoginThrottle(clock, delay -> nowNanos += delay.toNanos());

    for (int attempt = 0; attempt < 100; attempt++) {
      assertThat(getFailure(throttle, false)).isEqualTo(SqlState.INVALID_PASSWORD);
    }

    assertThat(Duration.ofNanos(nowNanos)).hasSeconds(95);
  }

  @Test
  void treatsRightAndWrongParallelGuessesAlikeAndSparesOtherClients() {
    List<Duration> delays = new ArrayList<>();
    LoginThrottle throttle = new LoginThrottle(clock, delays::add);
    for (int attempt = 0; attempt < 15; attempt++) {
      assertThat(getFailure(throttle, false)).isEqualTo(SqlState.INVALID_PASSWORD);
    }
    delays.clear();

    assertThat(getFailure(throttle, false)).isEqualTo(SqlState.TOO_MANY_CONNECTIONS);
    assertThat(getFailure(throttle, true)).isEqualTo(SqlState.TOO_MANY_CONNECTIONS);
    throttle.finishLogin("other", ADDRESS, true);
    throttle.finishLogin("maria", InetAddresses.forString("192.0.2.1"), true);
    nowNanos += Duration.ofSeconds(8).toNanos();
    throttle.finishLogin("maria", ADDRESS, true);

    assertThat(delays).containsExactly(Duration.ofSeconds(3));
  }

  @Test
  void limitsGuessesThatAreSpreadOverRoleNames() {
    LoginThrottle throttle = new LoginThrottle(clock, delay -> nowNanos += delay.toNanos());

    for (int attempt = 0; attempt < 100; attempt++) {
      String user = "role" + attempt;
      SqlException failure =
          catchThrowableOfType(
              SqlException.class, () -> throttle.finishLogin(user, ADDRESS, false));
      assertThat(failure.getSqlState()).isEqualTo(SqlState.INVALID_PASSWORD);
    }
    throttle.finishLogin("role0", InetAddresses.forString("192.0.2.1"), true);

    assertThat(Duration.ofNanos(nowNanos)).hasSeconds(20);
  }

  @Test
  void refusesRightAndWrongPasswordsAlikeInsteadOfWaitingPastTheTimeout() {
    List<Duration> delays = new ArrayList<>();
    LoginThrottle throttle = new LoginThrottle(clock, delays::add);
    throttle.finishLogin("maria", ADDRESS, true, Duration.ofMillis(-1));
    for (int attempt = 0; attempt < 5; attempt++) {
      assertThat(getFailure(throttle, false)).isEqualTo(SqlState.INVALID_PASSWORD);
    }

    for (boolean isPasswordValid : List.of(true, false)) {
      SqlException failure =
          catchThrowableOfType(
              SqlException.class,
              () ->
                  throttle.finishLogin("maria", ADDRESS, isPasswordValid, Duration.ofMillis(400)));
      assertThat(failure.getSqlState()).isEqualTo(SqlState.INSUFFICIENT_RESOURCES);
    }
    throttle.finishLogin("maria", ADDRESS, true, Duration.ofSeconds(3));

    assertThat(delays).containsExactly(Duration.ofSeconds(1));
  }

  private static SqlState getFailure(LoginThrottle throttle, boolean isPasswordValid) {
    return catchThrowableOfType(
            SqlException.class, () -> throttle.finishLogin("maria", ADDRESS, isPasswordValid))
        .getSqlState();
  }
}
