"""P1, P2 and P5: labels, values, intervals and missing groups."""

import itertools
import math
from collections import defaultdict
from statistics import fmean

from answer import are_equal
from verdict import Verdict

REQUIRED_COVERAGE = 0.93
REQUIRED_PRESENT_RATE = 0.95
# The probability that one rate test fails although the true rate meets the promise.
SIGNIFICANCE = 0.001
MAXIMUM_MISSING_GROUPS = 20
REASONS = ("down", "late", "sampled", "no quorum", "incomplete")


def find_label_failure(answer):
    label, settings = answer.label, answer.query["settings"]
    if label.is_exact() and label.included_count != label.total_count:
        return f"exact with {label.included_count} of {label.total_count} partitions"
    if not label.is_exact() and settings.get("cohash.answer_mode") == "exact":
        return "approximate in exact mode"
    if not label.is_exact() and answer.template.hides_rows:
        return "approximate over a view that hides rows"
    if not label.is_exact() and not (answer.rows and any(reason in label.reasons for reason in REASONS)):
        return f"approximate with {len(answer.rows)} rows and the reasons {label.reasons!r}"
    if label.included_count > math.ceil(label.total_count * int(settings.get("cohash.sample_percent", 100)) / 100):
        return f"the sample has {label.included_count} of {label.total_count} partitions"
    if label.included_percent > label.get_partition_percent() or (label.is_exact() and label.included_percent != 100):
        return f"the included percentage contradicts the rest of {label}"
    expected = {
        "_answer": label.answer,
        "_partitions_included": label.included_count,
        "_partitions_total": label.total_count,
        "_load_version": label.version,
        "_percent_included": label.included_percent,
    }
    for row in answer.named_rows:
        if "_answer" in row and not expected.items() <= row.items():
            return f"the row {row} contradicts the notice {label}"
    if len({row.get("_groups_possibly_missing") for row in answer.named_rows}) > 1:
        return "_groups_possibly_missing differs between rows"
    return None


def judge_exact_answers(answers):
    verdict = Verdict("P1 exact", "an exact answer equals the model at its version")
    for answer in answers:
        verdict.add_check(find_exact_failure(answer), answer.query)
    return verdict


def find_exact_failure(answer):
    for row, expected in itertools.zip_longest(answer.rows, answer.true_rows):
        actual = row and row.get_values()
        if (
            actual is None
            or expected is None
            or len(actual) != len(expected)
            or not all(map(are_equal, actual, expected))
        ):
            return f"at version {answer.label.version}, expected the row {expected} but got {actual}"
        if row.status != "present" or any(not cell.value == cell.low == cell.high for cell in row.cells):
            return f"an exact answer has the row {row}"
    if any(row.get("_groups_possibly_missing") == "t" for row in answer.named_rows):
        return "an exact answer has _groups_possibly_missing"
    return None


def judge_proven_values(answers):
    """A partition that is counted twice in an approximate answer shows in its per-shipper rows."""
    verdict = Verdict("P1 proven", "in an approximate answer, zero width is the true value and a seen group exists")
    for answer in answers:
        comparisons = answer.get_comparisons(answer.ordinary_rows)
        proven = [(row, cell, expected) for row, cell, expected in comparisons if cell.has_zero_width()]
        verdict.counts["zero-width intervals"] += len(proven)
        failures = [f"{row} is not {expected}" for row, cell, expected in proven if not cell.contains(expected)]
        failures += [
            f"{row} is outside its interval"
            for row, cell, _ in comparisons
            if cell.value is not None and not cell.contains(cell.value)
        ]
        if answer.template.has_proven_groups:
            failures += [
                f"{row} is not a true group" for row in answer.ordinary_rows if row.key not in answer.true_groups
            ]
        if len({row.key for row in answer.ordinary_rows}) < len(answer.ordinary_rows):
            failures.append("a group is listed twice")
        verdict.add_check("; ".join(failures[:3]), answer.query)
    return verdict


def judge_included_shares(answers):
    verdict = Verdict("P1 share", "the stated percentage is the share of the root keys that an answer has seen")
    for answer in answers:
        if answer.query["template"] == "shipper_census":
            verdict.counts["with a partly read partition"] += answer.label.has_partly_read_partition()
            seen_share = len(answer.ordinary_rows) / len(answer.true_keys)
            percent = answer.label.included_percent  # Rounded down.
            nearest_share = min(max(seen_share, min(percent, 99) / 100), (percent + 1) / 100)
            is_plausible = compute_tail_bound(seen_share, len(answer.true_keys), nearest_share) >= SIGNIFICANCE**2
            verdict.add_check(not is_plausible and f"{seen_share:.0%} are seen, with {answer.label}", answer.query)
    return verdict


def judge_coverage(answers):
    verdict = Verdict("P2 coverage", "95% intervals contain the true value at least 93% of the time")
    outcomes = [outcome for answer in answers for outcome in _get_interval_outcomes(answer)]
    pooled_outcomes = [(answer, "all columns", is_covered) for answer, _, is_covered in outcomes]
    for cause, draws_by_name in _group_draws(outcomes + pooled_outcomes).items():
        for name, draws in draws_by_name.items():
            verdict.add_check(find_rate_failure(f"coverage of {name} ({cause})", draws, REQUIRED_COVERAGE))
        lowest_name = min(draws_by_name, key=lambda name: fmean(draws_by_name[name]))
        for name in ("all columns", lowest_name):
            verdict.figures.append(
                f"{name} ({cause}) {fmean(draws_by_name[name]):.1%} of {len(draws_by_name[name])} draws"
            )
    cells = [cell for answer in answers for row in answer.ordinary_rows for cell in row.cells]
    verdict.counts["intervals"] = len(cells)
    verdict.counts["with an open end"] = sum(None in (cell.low, cell.high) for cell in cells)
    return verdict


def _get_interval_outcomes(answer):
    """Zero-width intervals are judged separately; counting them here would inflate the coverage."""
    rows = answer.rows if answer.template.key_count == 0 else answer.ordinary_rows
    return [
        (answer, f"{answer.query['template']}.{cell.column}", cell.contains(expected))
        for _, cell, expected in answer.get_comparisons(rows)
        if not cell.has_zero_width()
    ]


def judge_present_rows(answers):
    verdict = Verdict("P2 present", "under HAVING or LIMIT, a present row is in the true result at 95% confidence")
    outcomes = [
        (answer, answer.query["template"], row.key in answer.true_keys)
        for answer in answers
        if answer.template.selects_on_estimates()
        for row in answer.rows
        if row.status == "present"
    ]
    for cause, draws_by_name in _group_draws(outcomes).items():
        for name, draws in draws_by_name.items():
            verdict.add_check(find_rate_failure(f"true present rows of {name} ({cause})", draws, REQUIRED_PRESENT_RATE))
    verdict.counts["present rows"] = len(outcomes)
    verdict.counts["not in the true result"] = sum(not is_true for _, _, is_true in outcomes)
    return verdict


def _group_draws(outcomes):
    """Returns the success rate of each independent draw, by cause and name, from (answer, name, success) triples.

    A sample of partitions or of buckets is one draw. Answers that lack equally many partitions during a fault probably
    lack the same ones, so together they are one draw.
    """
    results_by_draw = defaultdict(list)
    for answer, name, is_success in outcomes:
        label = answer.label
        if "down" not in label.reasons and (label.has_partly_read_partition() or "sampled" in label.reasons):
            cause, draw_id = "partly read" if label.has_partly_read_partition() else "sampled", answer.query["line"]
        else:
            cause, draw_id = "faults", label.included_count
        results_by_draw[cause, draw_id, name].append(is_success)
    draws = defaultdict(lambda: defaultdict(list))
    for (cause, _, name), results in sorted(results_by_draw.items()):
        draws[cause][name].append(fmean(results))
    return draws


def compute_tail_bound(mean, draw_count, expected_mean):
    """Returns the Chernoff-Hoeffding bound, which holds for any independent draws between 0 and 1."""
    divergence = sum(p * math.log(p / q) for p, q in [(mean, expected_mean), (1 - mean, 1 - expected_mean)] if p > 0)
    return math.exp(-draw_count * divergence)


def find_rate_failure(name, draws, required_rate):
    rate = fmean(draws)
    if rate < required_rate and compute_tail_bound(rate, len(draws), required_rate) < SIGNIFICANCE:
        return f"{name} is {rate:.1%} in {len(draws)} draws; expected at least {required_rate:.0%}"
    return None


def judge_missing_groups(answers):
    verdict = Verdict("P5 missing", "a missing group is flagged, and is never zero")
    for answer in answers:
        absent_keys = answer.true_keys - {row.key for row in answer.ordinary_rows}
        verdict.counts["answers that lack a true group"] += bool(absent_keys)
        verdict.add_check(find_missing_group_failure(answer, absent_keys), answer.query)
    return verdict


def find_missing_group_failure(answer, absent_keys):
    if absent_keys and not any(row.get("_groups_possibly_missing") == "t" for row in answer.named_rows):
        return f"the true groups {sorted(absent_keys, key=repr)[:3]} are absent without the flag"
    for row, cell, expected in answer.get_comparisons(answer.rows):
        if cell.value == 0 and expected != 0:
            return f"{row} reports zero for {expected}"
    missing_rows = answer.rows[len(answer.ordinary_rows) :]
    if any(row.status != "possibly_missing" for row in missing_rows):
        return "an ordinary row follows a possibly missing one"
    if any(cell.value is not None for row in missing_rows for cell in row.cells):
        return "a possibly missing row has an estimate"
    if len(missing_rows) > MAXIMUM_MISSING_GROUPS or len(answer.ordinary_rows) > (answer.template.limit or math.inf):
        return f"{len(answer.ordinary_rows)} ordinary and {len(missing_rows)} possibly missing rows exceed a limit"
    return None
