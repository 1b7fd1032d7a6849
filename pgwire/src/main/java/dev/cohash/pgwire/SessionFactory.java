package dev.cohash.pgwire;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;

/** The database behind a {@link PgServer}. Called concurrently, from each connection's thread. */
public interface SessionFactory {
  /**
   * Returns the password verifier of {@code user}, or empty if there is no such role. It waits for
   * the latest roles no longer than a query of that user with {@code settings} would.
   */
  Optional<ScramVerifier> findVerifier(String user, Map<String, String> settings);

  /**
   * Returns the role id of the authenticated {@code user}, without waiting. Fails as opening a
   * session would if that role may not log in.
   */
  long authorizeLogin(String user);

  /** Returns the {@code cohash.deadline} of {@code user} with {@code settings}, without waiting. */
  Duration getDeadline(String user, Map<String, String> settings);

  /** Returns the throttle that the logins of all protocols share. */
  LoginThrottle getLoginThrottle();

  ClientMemory getClientMemory();

  /**
   * Opens a session for an authenticated client.
   *
   * @param startupParameters {@code user}, {@code database} and any initial settings
   */
  ClientSession openSession(Map<String, String> startupParameters, Client client);

  /** Cancels the statement of the session, on any coordinator, that has {@code cancelKey}. */
  void cancelStatement(long cancelKey);
}
