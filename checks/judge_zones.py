"""The promises of docs/operations.md about zones. A cluster without zones leaves them unchecked."""

from commit_log import CommitLog, is_acknowledged
from history import get_deadline_seconds, get_sqlstate, parse_label
from judge_availability import is_refused_sample
from judge_loads import KEY_VIOLATIONS, is_conflict
from timeline import DEGRADING_KINDS, Fault, Tolerances
from verdict import Verdict

# A batch that starts at least this long before the end of an outage must not wait for that end.
MAXIMUM_LOAD_SECONDS = 15
# Under a shorter deadline, a query may end before it has failed over.
MINIMUM_DEADLINE_SECONDS = 3


def judge_placement(placements: list[dict]) -> Verdict:
    verdict = Verdict("zone placement", "every partition has replicas in two zones")
    for placement in placements:
        if zones := placement["zones"]:
            groups = [nodes for nodes, _ in placement["replica_groups"] if len(set(map(zones.get, nodes))) < 2]
            verdict.add_check(groups and f"{groups[0]} are in one zone", placement)
    return verdict


def judge_zone_loss(history: dict, commit_log: CommitLog, faults: list[Fault], tolerances: Tolerances) -> Verdict:
    """Judges the requests to other zones, from the recovery time after the start of the outage until its end."""
    verdict = Verdict("zone loss", "while one of three zones is down, no partition is down and loads continue")
    zones = {process: zone for placement in history["placement"] for process, zone in placement["zones"].items()}
    for fault in faults:
        if not _is_only_zone_outage(fault, faults, zones, tolerances):
            continue
        start, end = fault.start + tolerances.recovery_seconds, fault.end - tolerances.clock_margin_seconds
        verdict.counts["outages"] += 1
        for query in history["query"]:
            # A pinned version may predate a restart.
            if (
                start <= query["sent_at"] <= query["ended_at"] <= end
                and query["coordinator"] not in fault.processes
                and get_deadline_seconds(query) >= MINIMUM_DEADLINE_SECONDS
                and "cohash.load_version" not in query["settings"]
                and not is_refused_sample(query)
                and query["connected_at"] > _get_last_fault_end(query["coordinator"], fault, faults)
            ):
                verdict.add_check(_find_query_failure(query), query)
        for attempt in history["load"]:
            if start <= attempt["started_at"] <= end and attempt["coordinator"] not in fault.processes:
                verdict.counts["acknowledged batches"] += is_acknowledged(attempt) and attempt["ended_at"] <= end
                verdict.add_check(_find_load_failure(attempt, commit_log, end), attempt)
    return verdict


def _is_only_zone_outage(fault: Fault, faults: list[Fault], zones: dict[str, str], tolerances: Tolerances) -> bool:
    failed_zones = {zones.get(process) for process in fault.processes}
    return (
        fault.kind not in DEGRADING_KINDS
        and len(set(zones.values())) >= 3
        and len(failed_zones) == 1
        and fault.processes >= {process for process, zone in zones.items() if zone in failed_zones}
        and not any(
            other.start < fault.end and fault.start < other.end + tolerances.recovery_seconds
            for other in faults
            if not other.processes <= fault.processes
        )
    )


def _get_last_fault_end(process: str, outage: Fault, faults: list[Fault]) -> float:
    """A connection from before this time may have been closed by an earlier fault of `process`."""
    return max((fault.end for fault in faults if fault.start < outage.start and process in fault.processes), default=0)


def _find_query_failure(query: dict) -> str | None:
    if query["error"]:
        return str(query["error"])
    label = parse_label(query["notices"])
    return str(label) if label and ("down" in label.reasons or "no quorum" in label.reasons) else None


def _find_load_failure(attempt: dict, commit_log: CommitLog, outage_end: float) -> str | None:
    if attempt["ended_at"] > outage_end:
        return "waited for the zone" if attempt["started_at"] + MAXIMUM_LOAD_SECONDS < outage_end else None
    is_expected = get_sqlstate(attempt) in {None, *KEY_VIOLATIONS} or is_conflict(attempt, commit_log)
    return None if is_expected else str(attempt["error"])
