"""Shows that the judge accepts a recorded history, and detects each kind of doctored one.

The fixture is the history and timeline of `python3 checks local --seed 55 --zones --partitions 16 --bucket-rows 1
--force-exchanges --force-node-writes --shipments 1500 --duration 140 --query-rate 6 --batch-rate 0.5`.
"""

import json
import lzma
import unittest
from collections import defaultdict
from pathlib import Path
from unittest import mock

from commit_log import CommitLog, is_acknowledged
from history import get_deadline_seconds, parse_history, parse_label
from judge import judge_promises
from judge_answers import find_rate_failure
from model import run_requests
from timeline import Timeline, Tolerances, parse_faults

FIXTURE_DIRECTORY = Path(__file__).parent / "fixture"
TOLERANCES = Tolerances(clock_margin_seconds=0.2, recovery_seconds=5, latency_margin_seconds=0.25)
REFUSAL = {"sqlstate": "53000", "message": "0 of 400 partitions responded before the deadline; the minimum is 4"}


_results_by_commits = defaultdict(dict)


def run_cached_requests(batches: dict, versions: dict, requests: list) -> dict:
    """As `run_requests`. Most tests leave the batches unchanged, and so share the oracle's results."""
    results = _results_by_commits[json.dumps([batches, versions])]
    if missing_requests := set(requests) - results.keys():
        results |= run_requests(batches, versions, missing_requests)
    return results


@mock.patch("judge.run_requests", run_cached_requests)
class DoctoredHistoryTest(unittest.TestCase):
    def setUp(self):
        with lzma.open(FIXTURE_DIRECTORY / "history.jsonl.xz", "rt", encoding="utf-8") as history_file:
            self.history = parse_history(history_file)
        self.timeline = (FIXTURE_DIRECTORY / "timeline.txt").read_text().splitlines()
        self.first_fault_time = parse_faults(self.timeline)[0].start

    def get_violations(self):
        verdicts = judge_promises(self.history, parse_faults(self.timeline), TOLERANCES)
        return {verdict.name for verdict in verdicts if verdict.is_violated()}

    def find_answers(self, answer, *templates):
        """Returns the answers that have label columns and are not pinned."""
        return [
            query
            for query in self.history["query"]
            if not query["error"]
            and parse_label(query["notices"]).answer == answer
            and (not templates or query["template"] in templates)
            and not query["settings"].keys() & {"cohash.answer_mode", "cohash.load_version"}
        ]

    def find_healthy_answer(self):
        return [query for query in self.find_answers("exact") if query["ended_at"] < self.first_fault_time - 1][-1]

    def find_single_commit(self):
        """Returns the only attempt of an acknowledged batch that adds parcels."""
        commit_log = CommitLog(self.history)
        return next(
            attempts[0]
            for batch_id, attempts in list(commit_log.attempts.items())[1:]
            if len(attempts) == 1 and is_acknowledged(attempts[0]) and len(commit_log.batches[batch_id]) == 2
        )

    def add_fault(self, event, start, kind, processes):
        self.timeline.append(f"{start - 1} {event['ended_at'] + 1} {kind} {processes}")

    def test_accepts_recorded_history(self):
        verdicts = judge_promises(self.history, parse_faults(self.timeline), TOLERANCES)
        self.assertEqual([verdict.name for verdict in verdicts if verdict.is_violated()], [])
        self.assertEqual([verdict.name for verdict in verdicts if verdict.checked_count == 0], [])

    def test_detects_error_of_one_cent(self):
        query = self.find_answers("exact", "parcel_totals")[0]
        set_columns(query, ["revenue", "revenue_low", "revenue_high"], f"{float(query['rows'][0][1]) + 0.01:.2f}")
        self.assertEqual(self.get_violations(), {"P1 exact"})

    def test_detects_missing_exact_row(self):
        self.find_answers("exact", "top_lanes")[0]["rows"].pop()
        self.assertEqual(self.get_violations(), {"P1 exact"})

    def test_detects_missing_label(self):
        self.find_answers("approximate")[0]["notices"] = []
        self.assertEqual(self.get_violations(), {"P1 label"})

    def test_detects_sample_labeled_exact(self):
        query = self.find_answers("approximate")[0]
        query["notices"] = [notice.replace("approximate", "exact") for notice in query["notices"]]
        set_columns(query, ["_answer"], "exact")
        self.assertEqual(self.get_violations(), {"P1 label", "P1 exact"})

    def test_detects_partition_counted_twice(self):
        for query in self.find_answers("approximate", "shipper_totals"):
            for row in query["rows"]:
                row[1:7] = [value and str(2 * int(value)) for value in row[1:7]]
        self.assertIn("P1 proven", self.get_violations())

    def test_detects_narrow_intervals(self):
        for query in self.find_answers("approximate", "industry_weight", "expensive_lanes", "top_lanes"):
            low_index = next(index for index, name in enumerate(query["columns"]) if name.endswith("_low"))
            for row in query["rows"]:
                if row[1] and row[low_index] != row[low_index + 1]:
                    row[low_index : low_index + 2] = [str(float(row[1]) * factor) for factor in (0.999, 1.001)]
        self.assertEqual(self.get_violations(), {"P2 coverage"})

    def test_detects_uncertain_rows_marked_present(self):
        for query in self.find_answers("approximate", "expensive_lanes", "top_shippers"):
            status_index = query["columns"].index("_status")
            for row in query["rows"]:
                row[status_index] = row[status_index].replace("uncertain", "present")
            # The fixture has too few such answers for a significant shortfall.
            self.history["query"] += [query | {"line": query["line"] + copy_index / 10} for copy_index in range(1, 4)]
        self.assertEqual(self.get_violations(), {"P2 present"})

    def test_detects_late_answer(self):
        self.find_healthy_answer()["sent_at"] -= 61
        self.assertEqual(self.get_violations(), {"P3 deadline"})

    def test_detects_needless_refusal(self):
        self.find_answers("exact")[0].update(error=REFUSAL, notices=[])
        self.assertEqual(self.get_violations(), {"P3 answered"})

    def refuse_short_query(self, error, elapsed_seconds):
        query = self.find_healthy_answer()
        query["settings"]["cohash.deadline"] = "200ms"
        query.update(error=error, notices=[], ended_at=query["sent_at"] + elapsed_seconds)

    def test_accepts_short_query_that_runs_out_of_time(self):
        self.refuse_short_query(REFUSAL, 0.19)
        self.assertEqual(self.get_violations(), set())

    def test_detects_early_refusal_of_short_query(self):
        self.refuse_short_query(REFUSAL, 0.15)
        self.assertEqual(self.get_violations(), {"P3 short"})

    def test_detects_refusal_of_short_query_with_enough_partitions(self):
        self.refuse_short_query({**REFUSAL, "message": "8 of 16 partitions responded before the deadline"}, 0.19)
        self.assertEqual(self.get_violations(), {"P3 short"})

    def test_detects_refusal_of_most_short_queries(self):
        for query in self.history["query"]:
            if query["settings"]["cohash.deadline"] == "400ms":
                query.update(error=REFUSAL, notices=[], ended_at=query["sent_at"] + 0.39)
        self.assertIn("P3 short", self.get_violations())

    def test_accepts_refusal_while_coordinator_is_cut_off(self):
        query = self.find_answers("exact")[0]
        query.update(error=REFUSAL, notices=[])
        self.timeline.append(f"{query['sent_at']} {query['sent_at']} partition {query['coordinator']}")
        self.assertEqual(self.get_violations(), set())

    def test_detects_exact_answer_while_replicas_are_down(self):
        query = self.find_healthy_answer()
        self.add_fault(query, query["sent_at"], "kill", ",".join(self.history["placement"][0]["replica_groups"][0][0]))
        self.assertEqual(self.get_violations(), {"P3 explicit"})

    def test_detects_acknowledgement_by_one_node(self):
        attempt = self.find_single_commit()
        nodes = sorted({node for nodes, _ in self.history["placement"][0]["replica_groups"] for node in nodes})
        self.add_fault(attempt, attempt["started_at"], "power_loss", ",".join(nodes[1:]))
        self.assertIn("P4 acknowledged", self.get_violations())

    def test_detects_forgotten_batch(self):
        batch_id = self.find_single_commit()["batch_id"]
        for event in self.history["versions"]:
            event["versions"] = [entry for entry in event["versions"] if entry[0] != batch_id]
        self.assertIn("P4 acknowledged", self.get_violations())

    def test_detects_lost_row(self):
        self.history["batch"][0]["operations"][0]["rows"].append([999, "lost", 1])
        self.assertEqual(self.get_violations() - {"P5 missing"}, {"P1 exact", "recovery", "restore"})

    def test_detects_stored_batch_that_failed(self):
        self.find_single_commit()["error"] = {"sqlstate": "40001", "message": "nothing was loaded"}
        self.assertIn("P4 once", self.get_violations())

    def test_detects_second_commit(self):
        self.history["load"].append(self.find_single_commit())
        self.assertEqual(self.get_violations(), {"P4 once"})

    def test_detects_false_key_violation(self):
        error = {"sqlstate": "23505", "message": "duplicate key value"}
        self.history["load"].append(self.find_single_commit() | {"error": error})
        self.assertEqual(self.get_violations(), {"P4 keys"})

    def test_detects_committed_duplicate_key(self):
        operations = CommitLog(self.history).batches[self.find_single_commit()["batch_id"]]
        operations.append({"action": "insert", "table": "lanes", "rows": [[0, "duplicate", 1]]})
        self.assertEqual(self.get_violations(), {"P4 keys"})

    def test_detects_stale_version(self):
        last_query = self.history["query"][-1]
        times = {name: last_query[name] for name in ("connected_at", "sent_at", "ended_at")}
        self.find_answers("exact")[0].update(times)
        self.assertEqual(self.get_violations(), {"P4 version"})

    def test_detects_unflagged_missing_group(self):
        for query in self.find_answers("approximate", "shipper_totals"):
            set_columns(query, ["_groups_possibly_missing"], "f")
        self.assertEqual(self.get_violations(), {"P5 missing"})

    def test_detects_zero_for_unseen_group(self):
        for query in self.find_answers("approximate", "lane_outer_join"):
            set_columns(query, ["shipment_count", "shipment_count_low"], "0")
            set_columns(query, ["_status"], "present")
        self.assertIn("P5 missing", self.get_violations())

    def test_detects_load_failure_in_healthy_cluster(self):
        self.history["load"].append(self.history["load"][0] | {"error": {"sqlstate": "57P03", "message": "no quorum"}})
        self.assertEqual(self.get_violations(), {"loads continue"})

    def test_detects_overstated_percentage(self):
        for query in self.find_answers("approximate", "shipper_census"):
            del query["rows"][1:]
        self.assertEqual(self.get_violations(), {"P1 share"})

    def test_detects_percentage_that_contradicts_the_notice(self):
        set_columns(self.find_answers("approximate")[0], ["_percent_included"], "100")
        self.assertEqual(self.get_violations(), {"P1 label"})

    def test_detects_lost_move(self):
        for event in self.history["batch"]:
            if event["operations"][0].get("assignment", "").startswith("shipper_code"):
                event["operations"][0]["assignment"] = "shipper_code = 'S000002'"
        self.assertLessEqual({"P1 exact", "recovery"}, self.get_violations())

    def test_detects_stale_backup(self):
        first_backup = next(backup for backup in self.history["backup"] if not backup["error"])
        first_backup["started_at"] = self.history["query"][-1]["sent_at"]
        self.assertEqual(self.get_violations(), {"backup"})

    def test_detects_row_lost_by_restore(self):
        self.history["restored"][-1]["rows"].pop()
        self.assertEqual(self.get_violations(), {"restore"})

    def test_detects_batch_id_lost_by_restore(self):
        self.history["restore"][0]["versions"].pop()
        self.assertEqual(self.get_violations(), {"restore"})

    def alter_ledger_batch(self, statement_start, alter_operations):
        """Changes the oracle's copy of the first such committed batch, as if the server had stored other rows."""
        commit_log = CommitLog(self.history)
        alter_operations(
            next(
                operations
                for batch_id, operations in commit_log.batches.items()
                if batch_id in commit_log.versions and operations[-1].get("sql", "").startswith(statement_start)
            )
        )

    def test_detects_wrong_rows_of_large_writes(self):
        for statement_start in ("INSERT", "UPDATE", "DELETE", "MERGE", "CREATE TABLE"):
            with self.subTest(statement_start):
                self.setUp()
                self.alter_ledger_batch(statement_start, list.clear)
                self.assertIn("P1 exact", self.get_violations())

    def test_detects_snapshot_without_one_row(self):
        digest = next(event for event in self.history["snapshot"] if not event["error"])["digest"]
        digest[0] = str(int(digest[0]) - 1)
        self.assertEqual(self.get_violations(), {"P4 snapshot"})

    def test_detects_stale_snapshot(self):
        snapshot = next(event for event in self.history["snapshot"] if not event["error"])
        snapshot["started_at"] = snapshot["ended_at"] = self.history["query"][-1]["sent_at"]
        self.assertEqual(self.get_violations(), {"P4 snapshot"})

    def test_detects_read_after_revocation(self):
        step = [step for step in self.history["schema"] if step["expected"] == "42501"][-1]
        step.update(actual="55", error=None)
        self.assertEqual(self.get_violations(), {"P4 schema"})

    def test_detects_estimate_over_view_that_hides_rows(self):
        query = self.find_answers("exact", "visible_tiers")[0]
        count = parse_label(query["notices"]).total_count
        query["notices"] = [
            notice.replace("exact", "approximate").replace(f"{count} of", f"{count - 1} of")
            + " (1 late); 93% of the data is included"
            for notice in query["notices"]
        ]
        for name, value in {
            "_answer": "approximate",
            "_partitions_included": count - 1,
            "_percent_included": 93,
        }.items():
            set_columns(query, [name], str(value))
        self.assertEqual(self.get_violations(), {"P1 label"})

    def test_detects_hidden_row_in_view(self):
        query = self.find_answers("exact", "visible_tiers")[0]
        query["rows"].insert(-1, ["secret", *query["rows"][0][1:]])
        self.assertEqual(self.get_violations(), {"P1 exact"})

    def test_detects_refusal_of_exact_query(self):
        query = self.find_healthy_answer()
        query["settings"] |= {"cohash.answer_mode": "exact", "cohash.deadline": "20000ms"}
        query.update(error=REFUSAL, notices=[])
        self.assertEqual(self.get_violations(), {"exact answered"})

    def test_detects_replicas_in_one_zone(self):
        placement = self.history["placement"][0]
        first_node, second_node = placement["replica_groups"][0][0]
        placement["zones"][first_node] = placement["zones"][second_node]
        self.assertEqual(self.get_violations(), {"zone placement"})

    def find_event_in_zone_outage(self, events, time_field):
        """Returns the first successful event after the failover. The first fault is the outage of a zone."""
        start = self.first_fault_time + TOLERANCES.recovery_seconds
        return next(event for event in events if event[time_field] > start and not event["error"])

    def test_detects_partitions_down_in_zone_outage(self):
        queries = [query for query in self.find_answers("approximate") if get_deadline_seconds(query) >= 3]
        query = self.find_event_in_zone_outage(queries, "connected_at")
        query["notices"] = [notice.replace("not sampled", "down") for notice in query["notices"]]
        self.assertEqual(self.get_violations(), {"zone loss"})

    def test_detects_failed_load_in_zone_outage(self):
        attempt = self.find_event_in_zone_outage(self.history["load"], "started_at")
        self.history["load"].append(attempt | {"error": {"sqlstate": "57P03", "message": "no quorum"}})
        self.assertEqual(self.get_violations(), {"zone loss"})

    def test_detects_load_that_waits_for_zone(self):
        self.find_event_in_zone_outage(self.history["load"], "started_at")["ended_at"] += 60
        self.assertEqual(self.get_violations(), {"zone loss"})

    def test_detects_truncated_history(self):
        self.history["query"] = [query for query in self.history["query"] if query["template"] != "audit_statements"]
        self.assertEqual(self.get_violations(), {"recovery"})

    def test_detects_row_missing_in_other_replica(self):
        next(query for query in self.history["query"] if "paused_nodes" in query)["rows"].pop()
        self.assertIn("P1 exact", self.get_violations())

    def test_detects_unreadable_other_replica(self):
        next(query for query in self.history["query"] if "paused_nodes" in query).update(error=REFUSAL, notices=[])
        self.assertIn("recovery", self.get_violations())


def set_columns(query, names, value):
    for row in query["rows"]:
        for name in names:
            row[query["columns"].index(name)] = value


class TimelineTest(unittest.TestCase):
    def get_bounds(self, lines, time):
        groups = [[["node-0", "node-1"], 60], [["node-2", "node-3"], 40]]
        history = {
            "header": [{"coordinator_count": 3}],
            "placement": [{"time": 0, "replica_groups": groups}],
            "stall": [],
        }
        availability = Timeline(parse_faults(lines), TOLERANCES, history).get_availability(
            "coordinator-0", time, time + 1
        )
        return (
            availability.is_coordinator_healthy,
            availability.minimum_partition_count,
            availability.maximum_partition_count,
        )

    def test_excuses_fault_until_recovery(self):
        bounds = [self.get_bounds(["10 20 pause node-0,node-1"], time) for time in (8, 9.5, 15, 24, 26)]
        self.assertEqual(bounds, [(True, 100, 100), (True, 40, 100), (True, 40, 40), (True, 40, 100), (True, 100, 100)])

    def test_delays_recovery_while_partner_is_down(self):
        self.assertEqual(self.get_bounds(["10 20 wipe node-0", "21 inf destroy node-1"], 90), (True, 40, 100))
        self.assertEqual(self.get_bounds(["10 20 wipe node-0", "30 inf destroy node-1"], 90), (True, 100, 100))

    def test_bounds_partitions(self):
        self.assertEqual(self.get_bounds(["10 20 partition coordinator-0,node-2"], 15), (True, 40, 40))
        self.assertEqual(self.get_bounds(["10 20 one_way_partition node-2,node-3"], 15), (True, 60, 60))
        self.assertEqual(self.get_bounds(["10 20 partition coordinator-0 node-2,node-3"], 15), (True, 60, 100))
        self.assertEqual(self.get_bounds(["10 20 partition coordinator-0 client"], 15), (False, 100, 100))

    def test_ignores_clock_skew(self):
        self.assertEqual(self.get_bounds(["10 20 clock_skew coordinator-0,node-0,node-1"], 15), (True, 100, 100))

    def test_rejects_unknown_process(self):
        with self.assertRaisesRegex(ValueError, "node-9"):
            self.get_bounds(["10 20 kill node-9"], 15)


class RateTest(unittest.TestCase):
    def test_detects_shortfall_only_with_enough_draws(self):
        self.assertIsNone(find_rate_failure("coverage", [1] * 17 + [0] * 3, 0.93))
        self.assertIsNotNone(find_rate_failure("coverage", [1] * 170 + [0] * 30, 0.93))
