"""The promises of docs/backup.md."""

from client import CONNECTION_FAILURE
from history import get_sqlstate
from judge_answers import find_exact_failure
from queries import AUDIT_TEMPLATES
from verdict import Verdict

DOCUMENTED_FAILURES = {"55000", "57P03", CONNECTION_FAILURE}


def judge_backups(history, commit_log, timeline):
    verdict = Verdict("backup", "a backup has every acknowledged batch, and needs one replica of each partition")
    for backup in history["backup"]:
        if sqlstate := get_sqlstate(backup):
            verdict.counts[f"errors {sqlstate}"] += 1
            availability = timeline.get_availability(backup["coordinator"], backup["started_at"], backup["ended_at"])
            is_healthy = availability.are_all_coordinators_healthy
            is_healthy &= availability.minimum_partition_count == timeline.partition_count
            failure = (is_healthy or sqlstate not in DOCUMENTED_FAILURES) and f"{backup['error']} with {availability}"
        else:
            known_version = commit_log.get_known_version(backup["started_at"])
            failure = backup["version"] < known_version and f"has version {backup['version']} after {known_version}"
        verdict.add_check(failure, backup)
    return verdict


def judge_restores(history, commit_log, restored_tables):
    verdict = Verdict("restore", "a restored cluster has the rows and the batch ids of its backup's version")
    versions = {backup["index_file"]: backup["version"] for backup in history["backup"] if not backup["error"]}
    tables = {(answer.query["index_file"], answer.query["template"]): answer for answer in restored_tables}
    for restore in history["restore"]:
        version = versions[restore["index_file"]]
        expected = {entry for entry in commit_log.versions.items() if entry[1] <= version}
        difference = sorted(expected ^ set(map(tuple, restore["versions"])))
        verdict.add_check(difference and f"the batch ids differ in {difference[:3]}", restore)
        for name in AUDIT_TEMPLATES:
            table = tables.get((restore["index_file"], name))
            has_version = table and table.label.version == version
            failure = find_exact_failure(table) if has_version else f"no answer at version {version}"
            verdict.add_check(failure and f"{name}: {failure}", restore)
    return verdict
