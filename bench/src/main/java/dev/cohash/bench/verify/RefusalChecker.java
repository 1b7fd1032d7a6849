package dev.cohash.bench.verify;

import static dev.cohash.bench.check.Promise.P3;

import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Checks P3: a query returns by its deadline, and fails only if it could not be answered. */
final class RefusalChecker {
  /** The deadline excludes the network and the client, which this clock includes. */
  private static final int DELIVERY_MILLIS = 100;

  private static final Set<String> REFUSAL_STATES = Set.of("53000", "57P03");
  private static final Pattern RESPONSE_COUNTS =
      Pattern.compile("(\\d+) of (\\d+) partitions responded");

  private final AvailabilityOracle oracle;
  private final boolean enforcesDeadlines;
  private final Findings findings;

  RefusalChecker(AvailabilityOracle oracle, boolean enforcesDeadlines, Findings findings) {
    this.oracle = oracle;
    this.enforcesDeadlines = enforcesDeadlines;
    this.findings = findings;
  }

  void checkQuery(Event.Query query) {
    Event.Request request = query.request();
    Event.Failure failure = query.failure();
    if (failure != null) {
      findings.incrementCount("queries failed with " + failure.sqlState());
      if (failure.indicatesLostConnection()) {
        return;
      }
      if (!isJustified(request, failure)) {
        findings.addViolation(P3, "%s, %s: %s", request.getQueryName(), query.span(), failure);
      } else if (!request.requiresExact() && request.pinnedVersion() == null) {
        // A node that restarted is available, but lacks the version of a pinned query.
        checkNecessity(query, failure);
      }
    }
    long elapsedMillis = query.span().getDuration().toMillis();
    boolean isAbandoned = failure != null && failure.message().contains("within the deadline");
    if (isAbandoned || elapsedMillis > request.deadlineMillis() + DELIVERY_MILLIS) {
      findings.incrementCount("queries past their deadline");
      if (enforcesDeadlines) {
        findings.addViolation(
            P3,
            "%s, %s: missed the deadline of %d ms",
            request.getQueryName(),
            query.span(),
            request.deadlineMillis());
      }
    }
  }

  private void checkNecessity(Event.Query query, Event.Failure failure) {
    findings.incrementCount("refusals checked for necessity");
    oracle
        .findProof(query)
        .ifPresent(
            proof ->
                findings.addViolation(
                    P3,
                    "%s, %s: refused although %s: %s",
                    query.request().getQueryName(),
                    query.span(),
                    proof,
                    failure));
  }

  /** A coordinator that restarted lacks old versions, and one without a quorum lacks new ones. */
  static boolean indicatesUnavailableVersion(Event.Failure failure) {
    return failure.sqlState().equals("22023") && failure.message().contains("load version");
  }

  private static boolean isJustified(Event.Request request, Event.Failure failure) {
    Matcher counts = RESPONSE_COUNTS.matcher(failure.message());
    if (counts.find() && !request.requiresExact()) {
      return 100 * Long.parseLong(counts.group(1)) < Long.parseLong(counts.group(2));
    }
    return REFUSAL_STATES.contains(failure.sqlState())
        || (request.pinnedVersion() != null && indicatesUnavailableVersion(failure));
  }
}
