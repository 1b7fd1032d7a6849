"""The history file: one JSON event per line. Times are Unix seconds on the client's clock.

header      prefix, coordinator_count, and the workload's parameters
batch       batch_id, operations
load        one attempt at a batch: batch_id, intent, coordinator, started_at, commit_sent_at, ended_at, notices, error
query       template, parameters, settings, protocol, coordinator, connected_at, sent_at, ended_at, and either
            columns, rows and notices, or error. An audit of the other replicas has the paused_nodes.
schema      one change of the schema or of privileges, or its check, with retries: sql,
            started_at, ended_at, expected, actual, error
placement   time, replica_groups (pairs of node names and their partition count), split_keys, and the zones of
            the processes that have one
snapshot    one CREATE TABLE AS: coordinator, started_at, ended_at, and either the digest of the table, or error
stall       started_at, ended_at of a period in which the recorder itself did not run
versions    coordinator, and the load version of each committed batch id
backup      coordinator, started_at, ended_at, and either version and index_file, or error
restore     the index_file of a backup, and the load version of each batch id in a cluster that restored it
restored    as query, with index_file: a table of that cluster
recovery    recovered, unresolved_batch_count
"""

import json
import re
import threading
from collections import defaultdict
from dataclasses import dataclass

_LABEL = re.compile(r"(exact|approximate) answer: (\d+) of (\d+) partitions at load version (\d+)(?: \((.*?)\))?")
_PERCENT = re.compile(r"(\d+)% of the data is included")


class HistoryWriter:
    def __init__(self, file):
        self._file = file
        self._lock = threading.Lock()

    def write_event(self, event_type, **fields):
        line = json.dumps({"type": event_type, **fields}, separators=(",", ":"))
        with self._lock:
            print(line, file=self._file, flush=True)


def parse_history(lines):
    """Returns the events by type, each with its `line` number."""
    history = defaultdict(list)
    for line_number, line in enumerate(lines, 1):
        event = json.loads(line)
        history[event["type"]].append(event | {"line": line_number})
    return history


@dataclass(frozen=True)
class Label:
    answer: str
    included_count: int
    total_count: int
    version: int
    reasons: str
    included_percent: int

    def is_exact(self):
        return self.answer == "exact"

    def get_partition_percent(self):
        return 100 * self.included_count // self.total_count

    def has_partly_read_partition(self):
        return self.included_percent < self.get_partition_percent()


def parse_label(notices):
    """Returns the label of an answer, or None if no notice has one."""
    for notice in notices:
        if match := _LABEL.match(notice):
            percent = int(percent_match[1]) if (percent_match := _PERCENT.search(notice)) else 100
            return Label(match[1], int(match[2]), int(match[3]), int(match[4]), match[5] or "", percent)
    return None


def get_deadline_seconds(query):
    return int(query["settings"]["cohash.deadline"].removesuffix("ms")) / 1000


def get_sqlstate(event):
    return event["error"]["sqlstate"] if event["error"] else None
