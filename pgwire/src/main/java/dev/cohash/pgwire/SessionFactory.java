package dev.cohash.pgwire;

import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** The database behind a {@link PgServer}. Called concurrently, from each connection's thread. */
public interface SessionFactory {
  /** Returns the password verifier of {@code user}, or empty if there is no such role. */
  Optional<ScramVerifier> findVerifier(String user);

  /** Returns the throttle that the logins of all protocols share. */
  LoginThrottle getLoginThrottle();

  /**
   * Opens a session for an authenticated client.
   *
   * @param startupParameters {@code user}, {@code database} and any initial settings
   * @param noticeListener to be called only on the thread that is executing a statement
   */
  ClientSession openSession(Map<String, String> startupParameters, Consumer<Notice> noticeListener);
}
