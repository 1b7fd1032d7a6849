"""P4: durability, atomicity, keys and versions."""

import re

from commit_log import CommitLog, is_acknowledged
from history import get_sqlstate
from load_client import DISK_FAILURES, RETRYABLE_FAILURES, UNKNOWN_OUTCOMES
from model import Evaluate, TryBatch
from timeline import Timeline
from verdict import Verdict

KEY_VIOLATIONS = {"23503", "23505"}
_REPEAT_NOTICE = re.compile(r"already committed at load version (\d+)")


def judge_acknowledgements(history, commit_log, timeline):
    """The exact answers and the final audit show that the rows of each listed batch are stored."""
    verdict = Verdict("P4 acknowledged", "an acknowledged batch was stored by two nodes, and stays committed")
    versions_by_coordinator = {event["coordinator"]: dict(event["versions"]) for event in history["versions"]}
    for attempt in filter(is_acknowledged, history["load"]):
        batch_id = attempt["batch_id"]
        versions = {coordinator: versions.get(batch_id) for coordinator, versions in versions_by_coordinator.items()}
        first_start = min(other["started_at"] for other in commit_log.attempts[batch_id])
        node_count = timeline.get_availability(
            attempt["coordinator"], first_start, attempt["ended_at"]
        ).maximum_node_count
        if len(set(versions.values())) != 1 or None in versions.values():
            verdict.add_check(f"its final versions are {versions}", attempt)
        else:
            is_only_attempt = len(commit_log.attempts[batch_id]) == 1
            verdict.add_check(
                node_count < 2 and is_only_attempt and f"acknowledged while {node_count} node was up", attempt
            )
    return verdict


def judge_batch_ids(commit_log):
    verdict = Verdict("P4 once", "a batch id commits once; a failed, rolled back or altered batch stores nothing")
    for batch_id, attempts in commit_log.attempts.items():
        verdict.counts["committed"] += batch_id in commit_log.versions
        verdict.counts["unknown outcomes"] += sum(map(_has_unknown_outcome, attempts))
        verdict.counts["repeats"] += sum(_get_repeated_version(attempt) is not None for attempt in attempts)
        verdict.add_check(_find_batch_id_failure(attempts, commit_log.versions.get(batch_id)), attempts[-1])
    verdict.add_check(
        len(set(commit_log.versions.values())) < len(commit_log.versions) and "two batches have one version"
    )
    return verdict


def _find_batch_id_failure(attempts, version):
    first_commits = [
        attempt for attempt in attempts if is_acknowledged(attempt) and _get_repeated_version(attempt) is None
    ]
    if len(first_commits) > 1:
        return "committed twice without a notice"
    if version is not None and not first_commits and not any(map(_has_unknown_outcome, attempts)):
        return f"has version {version}, although every attempt failed, was rolled back or was a repeat"
    for attempt in attempts:
        if attempt["intent"] == "altered_commit" and not attempt["error"]:
            return "other rows were accepted under a committed id"
        if _get_repeated_version(attempt) not in (None, version):
            return f"has version {version}, but a repeat reported {attempt['notices']}"
    return None


def _has_unknown_outcome(attempt):
    return bool(attempt["commit_sent_at"]) and (
        attempt["intent"] == "unconfirmed_commit" or get_sqlstate(attempt) in UNKNOWN_OUTCOMES
    )


def _get_repeated_version(attempt):
    match = _REPEAT_NOTICE.search(" ".join(attempt["notices"]))
    return match and int(match[1])


def get_key_checks(history, commit_log):
    """Returns (event, requests) for each commit, and for each attempt that failed with a key violation."""
    checks = [
        (event, [TryBatch(version - 1, event["batch_id"])])
        for event in history["batch"]
        if (version := commit_log.versions.get(event["batch_id"]))
    ]
    for attempt in history["load"]:
        if get_sqlstate(attempt) in KEY_VIOLATIONS and attempt["intent"] != "altered_commit":
            # A batch must not conflict with its own earlier commit.
            own_version = commit_log.versions.get(attempt["batch_id"], float("inf"))
            versions = commit_log.get_possible_versions(attempt["started_at"], attempt["ended_at"])
            checks.append(
                (attempt, [TryBatch(version, attempt["batch_id"]) for version in versions if version < own_version])
            )
    return checks


def judge_keys(key_checks, results):
    verdict = Verdict("P4 keys", "every commit satisfies the keys, and every key violation is real")
    for event, requests in key_checks:
        sqlstates = set().union(*(results[request] for request in requests))
        if event["type"] == "batch":
            verdict.add_check(sqlstates and f"{event['batch_id']} committed in spite of {sqlstates}", event)
        else:
            verdict.counts["rejections"] += 1
            verdict.add_check(get_sqlstate(event) not in sqlstates and f"no version explains {event['error']}", event)
    return verdict


def judge_versions(answers, commit_log):
    verdict = Verdict("P4 version", "a query reads its pinned version, or one with every acknowledged batch")
    for answer in answers:
        query, label = answer.query, answer.label
        known_version = commit_log.get_known_version(query["sent_at"])
        if pinned_version := query["settings"].get("cohash.load_version"):
            verdict.counts["pinned"] += 1
            failure = label.version != int(pinned_version) and f"read version {label.version}"
        elif commit_log.get_earliest_time(label.version) > query["ended_at"]:
            failure = f"version {label.version} has a batch whose COMMIT had not been sent"
        elif "no quorum" in label.reasons and not label.is_exact():
            verdict.counts["without a quorum"] += 1
            failure = None
        else:
            failure = label.version < known_version and f"{label} after version {known_version} was known"
        verdict.add_check(failure, query)
    return verdict


def judge_load_errors(history, commit_log, timeline):
    verdict = Verdict(
        "loads continue", "a load fails only as documented, and not while every partition has a healthy replica"
    )
    for attempt in history["load"]:
        sqlstate = get_sqlstate(attempt)
        if sqlstate is None or sqlstate in KEY_VIOLATIONS:
            verdict.add_check(None)
            continue
        verdict.counts[f"errors {sqlstate}"] += 1
        verdict.add_check(not is_conflict(attempt, commit_log) and _find_write_failure(attempt, timeline), attempt)
    return verdict


def is_conflict(attempt: dict, commit_log: CommitLog) -> bool:
    """Returns whether a concurrent batch may explain the error of `attempt`."""
    reads_rows = any(operation["action"] != "insert" for operation in commit_log.batches[attempt["batch_id"]])
    return get_sqlstate(attempt) == "40001" and reads_rows


def _find_write_failure(event: dict, timeline: Timeline) -> str | None:
    """Returns a description of the error of `event`, unless a fault explains it."""
    sqlstate = get_sqlstate(event)
    availability = timeline.get_availability(event["coordinator"], event["started_at"], event["ended_at"])
    is_healthy = availability.are_all_coordinators_healthy and availability.minimum_node_count >= 2
    is_healthy &= availability.minimum_partition_count == timeline.partition_count
    is_excused = sqlstate in UNKNOWN_OUTCOMES | RETRYABLE_FAILURES and not is_healthy
    is_excused |= sqlstate in DISK_FAILURES and timeline.has_disk_fault(event["started_at"], event["ended_at"])
    return None if is_excused else f"{event['error']} with {availability}"


def get_snapshot_requests(snapshot: dict, commit_log: CommitLog) -> list[Evaluate]:
    """Returns a request for the digest at each version that the statement may have read."""
    if snapshot["error"]:
        return []
    versions = commit_log.get_possible_versions(snapshot["started_at"], snapshot["ended_at"])
    return [Evaluate(version, "snapshot_digest", ()) for version in versions]


def judge_snapshots(snapshots: list[dict], commit_log: CommitLog, timeline: Timeline, results: dict) -> Verdict:
    verdict = Verdict("P4 snapshot", "CREATE TABLE AS stores one version, with every acknowledged batch")
    for snapshot in snapshots:
        if snapshot["error"]:
            verdict.counts[f"errors {get_sqlstate(snapshot)}"] += 1
            verdict.add_check(_find_write_failure(snapshot, timeline), snapshot)
        else:
            digests = [results[request][0] for request in get_snapshot_requests(snapshot, commit_log)]
            digest = tuple(map(int, snapshot["digest"]))
            verdict.add_check(digest not in digests and f"the digest {digest} is not one of {digests}", snapshot)
    return verdict


def judge_schema_changes(steps: list[dict]) -> Verdict:
    verdict = Verdict("P4 schema", "an acknowledged change of the schema or a grant applies on every coordinator")
    for step in steps:
        outcome = f"{step['sql']} gave {step['error'] or step['actual']!r}, not {step['expected']!r}"
        verdict.add_check(step["actual"] != step["expected"] and outcome, step)
    return verdict
