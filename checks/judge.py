"""Checks a history and a fault timeline against each promise."""

import judge_answers
import judge_availability
import judge_backups
import judge_loads
import judge_zones
from answer import Answer, get_expected_columns
from commit_log import CommitLog
from history import parse_label
from model import run_requests
from queries import AUDIT_TEMPLATES
from timeline import Timeline
from verdict import Verdict


def judge_promises(history, faults, tolerances):
    if not history["versions"]:
        raise ValueError("the history has no commit order: it is truncated, or no coordinator responded at its end")
    timeline = Timeline(faults, tolerances, history)
    commit_log = CommitLog(history)
    queries = history["query"]
    label_verdict, answers = _parse_answers(queries)
    key_checks = judge_loads.get_key_checks(history, commit_log)
    requests = [request for answer in answers for request in (answer.result_request, answer.groups_request)]
    requests += [request for _, key_requests in key_checks for request in key_requests]
    requests += [
        request for event in history["snapshot"] for request in judge_loads.get_snapshot_requests(event, commit_log)
    ]
    restored_tables = [Answer(query) for query in history["restored"] if not query["error"]]
    requests += [answer.result_request for answer in restored_tables]
    results = run_requests(commit_log.batches, commit_log.versions, requests)
    for answer in answers + restored_tables:
        answer.attach_truth(results)
    exact_answers = [answer for answer in answers if answer.label.is_exact()]
    approximate_answers = [answer for answer in answers if not answer.label.is_exact()]
    return [
        label_verdict,
        judge_answers.judge_exact_answers(exact_answers),
        judge_answers.judge_proven_values(approximate_answers),
        judge_answers.judge_included_shares(approximate_answers),
        judge_answers.judge_coverage(approximate_answers),
        judge_answers.judge_present_rows(approximate_answers),
        judge_availability.judge_deadlines(queries, timeline),
        judge_availability.judge_refusals(queries, timeline, commit_log),
        judge_availability.judge_short_deadlines(queries, timeline, commit_log),
        judge_availability.judge_included_counts(queries, timeline),
        judge_loads.judge_acknowledgements(history, commit_log, timeline),
        judge_loads.judge_batch_ids(commit_log),
        judge_loads.judge_keys(key_checks, results),
        judge_loads.judge_versions(answers, commit_log),
        judge_loads.judge_snapshots(history["snapshot"], commit_log, timeline, results),
        judge_loads.judge_schema_changes(history["schema"]),
        judge_answers.judge_missing_groups(approximate_answers),
        judge_loads.judge_load_errors(history, commit_log, timeline),
        judge_availability.judge_exact_refusals(queries, timeline, commit_log),
        judge_availability.judge_exact_rate(queries, timeline, commit_log),
        _judge_recovery(history, exact_answers),
        judge_backups.judge_backups(history, commit_log, timeline),
        judge_backups.judge_restores(history, commit_log, restored_tables),
        judge_zones.judge_placement(history["placement"]),
        judge_zones.judge_zone_loss(history, commit_log, faults, tolerances),
    ]


def _parse_answers(queries):
    """Returns the verdict on the labels, and the answers whose shape permits the other checks."""
    verdict = Verdict("P1 label", "every answer has one consistent label, and the documented columns")
    answers = []
    for query in queries:
        if query["error"]:
            continue
        if not parse_label(query["notices"]) or query["columns"] != get_expected_columns(query):
            verdict.add_check(f"the columns are {query['columns']} and the notices {query['notices']}", query)
            continue
        answers.append(Answer(query))
        verdict.counts[answers[-1].label.answer] += 1
        verdict.counts["with a partly read partition"] += answers[-1].label.has_partly_read_partition()
        verdict.add_check(judge_answers.find_label_failure(answers[-1]), query)
    return verdict, answers


def _judge_recovery(history, exact_answers):
    verdict = Verdict("recovery", "after the faults, all replicas are current and every table equals the model")
    recovered = [event["recovered"] and not event["unresolved_batch_count"] for event in history["recovery"]]
    verdict.add_check(recovered != [True] and f"the recovery events are {history['recovery']}")
    audits = {(answer.query["coordinator"], answer.query["template"]): answer for answer in exact_answers}
    for index in range(history["header"][0]["coordinator_count"]):
        for name in AUDIT_TEMPLATES:
            audit = audits.get((f"coordinator-{index}", name))
            failure = judge_answers.find_exact_failure(audit) if audit else "no exact answer"
            verdict.add_check(failure and f"{name} on coordinator-{index}: {failure}")
    for query in history["query"]:
        if "paused_nodes" in query:
            verdict.add_check(query["error"] and f"without {query['paused_nodes']}: {query['error']}", query)
    verdict.figures.append(
        f"split keys {history['placement'][0]['split_keys']} before and {history['placement'][-1]['split_keys']} after"
    )
    return verdict
