"""The order in which batches committed, and what the clients knew of it at each time."""

import bisect
import itertools
from collections import defaultdict

from history import parse_label


class CommitLog:
    """The server states each batch's version. A false one makes the exact answers differ from the model."""

    def __init__(self, history):
        self.batches = {event["batch_id"]: event["operations"] for event in history["batch"]}
        self.versions = {batch_id: version for event in history["versions"] for batch_id, version in event["versions"]}
        self.attempts = defaultdict(list)
        for attempt in history["load"]:
            self.attempts[attempt["batch_id"]].append(attempt)
        observations = [
            (attempt["ended_at"], self.versions[attempt["batch_id"]])
            for attempt in history["load"]
            if is_acknowledged(attempt) and attempt["batch_id"] in self.versions
        ]
        observations += [
            (query["ended_at"], label.version)
            for query in history["query"]
            if (label := parse_label(query.get("notices", [])))
        ]
        observations.sort()
        self._observation_times = [time for time, _ in observations]
        self._known_versions = [0, *itertools.accumulate((version for _, version in observations), max)]
        commits = sorted(
            (version, self._get_first_commit_time(batch_id)) for batch_id, version in self.versions.items()
        )
        self._commit_versions = [version for version, _ in commits]
        self._earliest_times = [0, *itertools.accumulate((time for _, time in commits), max)]

    def get_known_version(self, time):
        """Returns the highest version that an acknowledgement or an answer had shown before `time`."""
        return self._known_versions[bisect.bisect_left(self._observation_times, time)]

    def get_earliest_time(self, version):
        """Returns the time at which the client had sent COMMIT for every batch up to `version`."""
        return self._earliest_times[bisect.bisect(self._commit_versions, version)]

    def get_possible_versions(self, start, end):
        """Returns the versions, with distinct contents, that may have been the latest at some time in the period."""
        known_version = self.get_known_version(start)
        later_versions = self._commit_versions[bisect.bisect(self._commit_versions, known_version) :]
        return [
            known_version,
            *itertools.takewhile(lambda version: self.get_earliest_time(version) <= end, later_versions),
        ]

    def _get_first_commit_time(self, batch_id):
        return min(
            (attempt["commit_sent_at"] for attempt in self.attempts[batch_id] if attempt["commit_sent_at"]), default=0
        )


def is_acknowledged(attempt):
    return attempt["intent"] == "commit" and not attempt["error"]
