"""P3, and the availability that docs/operations.md states. Judged from the timeline and the placement."""

import math
import re
from collections import defaultdict

from client import CONNECTION_FAILURE
from commit_log import CommitLog
from history import get_deadline_seconds, get_sqlstate, parse_label
from judge_answers import find_rate_failure
from queries import ALL_TEMPLATES
from timeline import Timeline
from verdict import Verdict

# Under a shorter deadline even a healthy partition may not respond, so `judge_short_deadlines` applies.
MINIMUM_ANSWER_DEADLINE_SECONDS = 1
# docs/internals/dispatch.md: a round with too few partitions lasts until 9/10 of the time before the session's abort.
MINIMUM_REFUSAL_DEADLINE_SHARE = 0.85
# Under a shorter deadline, a failover or overload may cost an exact query its answer.
MINIMUM_EXACT_DEADLINE_SECONDS = 20
REQUIRED_SHORT_ANSWER_RATE = 0.75
REQUIRED_EXACT_RATE = 0.99
# How many versions before the latest one `cohash.load_version` can name.
RETAINED_VERSION_COUNT = 64


def get_minimum_count(timeline):
    return math.ceil(timeline.partition_count / 100)


def get_query_availability(query, timeline, commit_log):
    """A restart discards old versions, so a pinned query depends on every fault since its version committed."""
    start = query["sent_at"]
    if pinned_version := query["settings"].get("cohash.load_version"):
        start = min(start, commit_log.get_earliest_time(int(pinned_version)))
    if get_sqlstate(query) == CONNECTION_FAILURE:  # The connection may have been idle during a fault.
        start = min(start, query["connected_at"])
    return timeline.get_availability(query["coordinator"], start, query["ended_at"])


def judge_deadlines(queries, timeline):
    verdict = Verdict("P3 deadline", "a healthy coordinator responds by the deadline")
    largest_excess = -math.inf
    for query in queries:
        start = query["connected_at"] if get_sqlstate(query) == CONNECTION_FAILURE else query["sent_at"]
        if not timeline.get_availability(query["coordinator"], start, query["ended_at"]).is_coordinator_healthy:
            verdict.counts["excused by a fault of their coordinator"] += 1
            continue
        elapsed = query["ended_at"] - query["sent_at"] - timeline.get_stall_seconds(query["sent_at"], query["ended_at"])
        excess = elapsed - get_deadline_seconds(query)
        largest_excess = max(largest_excess, excess)
        is_late = excess > timeline.tolerances.latency_margin_seconds
        verdict.add_check(is_late and f"took {elapsed:.2f} s: {query['error'] or query['notices']}", query)
    verdict.figures.append(f"latest response {largest_excess:+.2f} s from its deadline")
    return verdict


def judge_refusals(queries, timeline, commit_log):
    verdict = Verdict("P3 answered", "a query is answered if the faults left 1% of the partitions")
    for query in queries:
        availability = get_query_availability(query, timeline, commit_log)
        if not _is_answerable(query, availability, timeline, commit_log):
            verdict.counts["excused errors"] += bool(query["error"])
        elif get_deadline_seconds(query) >= MINIMUM_ANSWER_DEADLINE_SECONDS:
            verdict.counts["with partitions down"] += availability.maximum_partition_count < timeline.partition_count
            count = availability.minimum_partition_count
            verdict.add_check(query["error"] and f"{count} partitions were healthy, but: {query['error']}", query)
    return verdict


def judge_short_deadlines(queries, timeline, commit_log):
    verdict = Verdict("P3 short", "under 1 s, most queries are answered, and the others only run out of time")
    outcomes_by_deadline = defaultdict(list)
    for query in queries:
        availability = get_query_availability(query, timeline, commit_log)
        deadline_seconds = get_deadline_seconds(query)
        if deadline_seconds < MINIMUM_ANSWER_DEADLINE_SECONDS and _is_answerable(
            query, availability, timeline, commit_log
        ):
            outcomes_by_deadline[deadline_seconds].append(not query["error"])
            verdict.add_check(query["error"] and _find_needless_refusal(query, timeline), query)
    for deadline_seconds, outcomes in sorted(outcomes_by_deadline.items()):
        name = f"the answer rate at {deadline_seconds} s"
        verdict.add_check(find_rate_failure(name, outcomes, REQUIRED_SHORT_ANSWER_RATE))
        verdict.figures.append(f"{sum(outcomes)} of {len(outcomes)} answered at {deadline_seconds} s")
    return verdict


def _find_needless_refusal(query, timeline):
    """Returns a description of the error of `query`, unless a lack of time explains it."""
    elapsed_seconds = query["ended_at"] - query["sent_at"]
    responses = re.match(r"(\d+) of \d+ partitions responded", query["error"]["message"])
    if get_sqlstate(query) != "53000" or (responses and int(responses[1]) >= get_minimum_count(timeline)):
        return f"failed with {query['error']}"
    if elapsed_seconds < MINIMUM_REFUSAL_DEADLINE_SHARE * get_deadline_seconds(query):
        return f"was refused after only {elapsed_seconds:.3f} s: {query['error']}"
    return None


def judge_exact_refusals(queries: list[dict], timeline: Timeline, commit_log: CommitLog) -> Verdict:
    verdict = Verdict("exact answered", "with a long deadline, an exact query needs one replica of each partition")
    for query in queries:
        if _requires_exact_answer(query) and get_deadline_seconds(query) >= MINIMUM_EXACT_DEADLINE_SECONDS:
            availability = get_query_availability(query, timeline, commit_log)
            if (
                availability.are_all_coordinators_healthy
                and availability.minimum_partition_count == timeline.partition_count
                and not _is_pinned_version_unavailable(query, availability, commit_log)
                and not is_refused_sample(query)
            ):
                verdict.add_check(query["error"] and str(query["error"]), query)
    return verdict


def is_refused_sample(query: dict) -> bool:
    """Returns whether the query got the documented error for asking for a sample although it must be exact."""
    return (
        _requires_exact_answer(query)
        and "cohash.sample_percent" in query["settings"]
        and get_sqlstate(query) == "53000"
    )


def _requires_exact_answer(query: dict) -> bool:
    return query["settings"].get("cohash.answer_mode") == "exact" or ALL_TEMPLATES[query["template"]].hides_rows


def _is_answerable(query, availability, timeline, commit_log):
    return (
        availability.is_coordinator_healthy
        and availability.minimum_partition_count >= get_minimum_count(timeline)
        and not _requires_exact_answer(query)
        and not _is_pinned_version_unavailable(query, availability, commit_log)
    )


def _is_pinned_version_unavailable(query, availability, commit_log):
    """Returns whether the version has expired, or a coordinator without a quorum may not have learned of it."""
    pinned_version = query["settings"].get("cohash.load_version")
    if not pinned_version:
        return False
    if get_sqlstate(query) == "57P03":
        return not availability.are_all_coordinators_healthy
    return commit_log.get_known_version(query["ended_at"]) - int(pinned_version) >= RETAINED_VERSION_COUNT


def judge_included_counts(queries, timeline):
    verdict = Verdict(
        "P3 explicit", "an answer has at least 1% of the partitions, and none that were down; errors are documented"
    )
    for query in queries:
        if query["error"]:
            verdict.counts[f"errors {get_sqlstate(query)}"] += 1
            documented = {"53000", "57P03", CONNECTION_FAILURE} | (
                {"22023"} if "cohash.load_version" in query["settings"] else set()
            )
            verdict.add_check(get_sqlstate(query) not in documented and f"undocumented error {query['error']}", query)
        elif (label := parse_label(query["notices"])) and query["template"] != "audit_lanes":
            maximum_count = timeline.get_availability(
                query["coordinator"], query["sent_at"], query["ended_at"]
            ).maximum_partition_count
            is_possible = (
                get_minimum_count(timeline) <= label.included_count <= maximum_count
                and label.total_count == timeline.partition_count
            )
            verdict.add_check(not is_possible and f"{label}, while at most {maximum_count} partitions were up", query)
    return verdict


def judge_exact_rate(queries, timeline, commit_log):
    """A target, not a promise: overload may turn an exact answer into a sample."""
    verdict = Verdict("exact failover", "99% exact while every partition has a healthy replica", REQUIRED_EXACT_RATE)
    latencies = []
    for query in queries:
        availability = get_query_availability(query, timeline, commit_log)
        if (
            availability.are_all_coordinators_healthy
            and availability.minimum_partition_count == timeline.partition_count
            and get_deadline_seconds(query) == 3
            and not query["settings"].keys() & {"cohash.sample_percent", "cohash.max_error"}
        ):
            label = parse_label(query.get("notices", []))
            verdict.add_check(not (label and label.is_exact()) and str(query["error"] or label), query)
            latencies.append(query["ended_at"] - query["sent_at"])
    if latencies:
        exact_rate = 1 - len(verdict.failures) / len(latencies)
        verdict.figures.append(f"{exact_rate:.1%} exact, p99 {sorted(latencies)[int(0.99 * len(latencies))]:.2f} s")
    return verdict
