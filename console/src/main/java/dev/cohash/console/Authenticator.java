package dev.cohash.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.google.common.base.Splitter;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.query.QueryBudget;
import dev.cohash.pgwire.LoginThrottle;
import dev.cohash.pgwire.ScramVerifier;
import dev.cohash.pgwire.SessionFactory;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Checks a role's password (Basic), or a token that this process issued for it (Bearer). */
final class Authenticator {
  private static final Duration TOKEN_LIFETIME = Duration.ofHours(12);

  /** For each role, so that no role evicts the tokens of another. */
  private static final int MAX_TOKEN_COUNT = 10_000;

  private static final int TOKEN_BYTES = 32;
  private static final String DEADLINE_SETTING = "cohash.deadline";

  /** A token is valid while its user still has the verifier with this {@code storedKey}. */
  private record Login(String user, byte[] storedKey) {}

  /** The only part of a body that is decoded before its sender is authenticated. */
  @JsonIgnoreProperties(ignoreUnknown = true)
  private record DeadlineBody(@Nullable Settings settings) {
    @JsonIgnoreProperties(ignoreUnknown = true)
    private record Settings(@JsonProperty(DEADLINE_SETTING) @Nullable String deadline) {}
  }

  private final SessionFactory sessions;
  private final SecureRandom random = new SecureRandom();
  private final Map<String, Login> loginsByToken = new ConcurrentHashMap<>();

  /** A token that expires here, or is the least recently used of too many, leaves the map above. */
  private final Map<String, Cache<String, Login>> tokenCachesByUser = new ConcurrentHashMap<>();

  /** Checked for an unknown user, so that the response time does not reveal which users exist. */
  private final ScramVerifier unknownUserVerifier = ScramVerifier.fromPassword(generateToken());

  Authenticator(SessionFactory sessions) {
    this.sessions = sessions;
  }

  /** Returns the name of the user who sent {@code request}. */
  String authenticateUser(Request request) {
    return authenticateUser(request, false);
  }

  /** As {@link #authenticateUser}, within the deadline of the SQL of {@code request}. */
  String authenticateSqlUser(Request request) {
    return authenticateUser(request, true);
  }

  private String authenticateUser(Request request, boolean hasDeadline) {
    Optional<String> token = findCredentials(request, "Bearer");
    if (token.isEmpty()) {
      return checkPassword(request, hasDeadline).user();
    }
    Login login = loginsByToken.get(token.get());
    if (login == null
        || getTokenCache(login.user()).getIfPresent(token.get()) == null
        || sessions
            .findVerifier(login.user(), readDeadlineSetting(request))
            .filter(verifier -> Arrays.equals(verifier.storedKey(), login.storedKey()))
            .isEmpty()) {
      throw new SqlException(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
          "the token is unknown or has expired",
          "Log in again.");
    }
    long _ = sessions.authorizeLogin(login.user());
    return login.user();
  }

  Response issueToken(Request request) {
    Login login = checkPassword(request, false);
    String token = generateToken();
    tokenCachesByUser.values().forEach(Cache::cleanUp);
    loginsByToken.put(token, login);
    getTokenCache(login.user()).put(token, login);
    return Response.createJson(
        200, Map.of("token", token, "expires_in_seconds", TOKEN_LIFETIME.toSeconds()));
  }

  Response revokeToken(Request request) {
    String token = findCredentials(request, "Bearer").orElse("");
    Login login = loginsByToken.get(token);
    if (login != null) {
      getTokenCache(login.user()).invalidate(token);
    }
    return Response.createJson(200, Map.of());
  }

  private Cache<String, Login> getTokenCache(String user) {
    return tokenCachesByUser.computeIfAbsent(
        user,
        _ ->
            CacheBuilder.newBuilder()
                .concurrencyLevel(1)
                .maximumSize(MAX_TOKEN_COUNT)
                .expireAfterWrite(TOKEN_LIFETIME)
                .<String, Login>removalListener(removal -> loginsByToken.remove(removal.getKey()))
                .build());
  }

  private Login checkPassword(Request request, boolean hasDeadline) {
    List<String> parts =
        findCredentials(request, "Basic").map(Authenticator::decodeCredentials).orElse(List.of());
    if (parts.size() != 2) {
      throw new SqlException(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
          "the request has no valid Authorization header",
          "Send a role's name and password by HTTP Basic authentication.");
    }
    String user = parts.get(0);
    Map<String, String> settings = readDeadlineSetting(request);
    ScramVerifier verifier = sessions.findVerifier(user, settings).orElse(unknownUserVerifier);
    boolean isPasswordValid = verifier.matchesPassword(parts.get(1));
    LoginThrottle throttle = sessions.getLoginThrottle();
    if (hasDeadline) {
      long deadlineNanos = request.receiptNanos() + sessions.getDeadline(user, settings).toNanos();
      long abortNanos = new QueryBudget(request.receiptNanos(), deadlineNanos).getAbortNanos();
      throttle.finishLogin(
          user,
          request.address(),
          isPasswordValid,
          Duration.ofNanos(abortNanos - System.nanoTime()));
    } else {
      throttle.finishLogin(user, request.address(), isPasswordValid);
    }
    long _ = sessions.authorizeLogin(user);
    return new Login(user, verifier.storedKey());
  }

  /** Returns no setting for an invalid body, whose error must follow authentication. */
  private static Map<String, String> readDeadlineSetting(Request request) {
    try {
      DeadlineBody.Settings settings = request.readJson(DeadlineBody.class).settings();
      return settings == null || settings.deadline() == null
          ? Map.of()
          : Map.of(DEADLINE_SETTING, settings.deadline());
    } catch (HttpException _) {
      return Map.of();
    }
  }

  private static List<String> decodeCredentials(String encoded) {
    try {
      return Splitter.on(':')
          .limit(2)
          .splitToList(new String(Base64.getDecoder().decode(encoded), UTF_8));
    } catch (IllegalArgumentException _) {
      return List.of();
    }
  }

  private static Optional<String> findCredentials(Request request, String scheme) {
    String header = request.getHeader("Authorization");
    return header.regionMatches(true, 0, scheme + " ", 0, scheme.length() + 1)
        ? Optional.of(header.substring(scheme.length()).strip())
        : Optional.empty();
  }

  private String generateToken() {
    byte[] bytes = new byte[TOKEN_BYTES];
    random.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }
}
