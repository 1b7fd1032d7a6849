"""The outcome of checking one promise."""

from collections import Counter

MAXIMUM_EXAMPLE_COUNT = 5


class Verdict:
    """Counts checks and collects violations. A verdict with a `target_rate` is never a violation."""

    def __init__(self, name, promise, target_rate=None):
        self.name, self.promise, self.target_rate = name, promise, target_rate
        self.checked_count = 0
        self.failures = []
        self.counts = Counter()
        self.figures = []

    def add_check(self, failure, event=None):
        """Counts one check. `failure` describes what is wrong with `event`, or is None."""
        self.checked_count += 1
        if failure:
            self.failures.append(f"{_describe_event(event)}: {failure}" if event else failure)

    def is_violated(self):
        return bool(self.failures) and self.target_rate is None

    def format_report(self):
        status = "ok" if self.checked_count else "UNCHECKED"
        if self.is_violated():
            status = "VIOLATED"
        elif self.failures and len(self.failures) > (1 - self.target_rate) * self.checked_count:
            status = "MISSED"
        figures = [f"{self.checked_count} checked", f"{len(self.failures)} failed", *self.figures]
        figures += [f"{count} {name}" for name, count in sorted(self.counts.items()) if count]
        summary = f"{status:9} {self.name:16} {self.promise}: {', '.join(figures)}"
        return "\n    ".join([summary, *self.failures[:MAXIMUM_EXAMPLE_COUNT]])


def _describe_event(event):
    if event["type"] == "query":
        query = f"{event['template']} {event['settings']}"
        return f"line {event['line']}, {query} on {event['coordinator']} at {event['sent_at']:.1f}"
    if event["type"] == "load":
        return f"line {event['line']}, batch {event['batch_id']} on {event['coordinator']} at {event['started_at']:.1f}"
    return f"line {event['line']}"
