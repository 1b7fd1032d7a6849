"""Runs the open-loop workload against a cluster and writes its history. It judges nothing."""

import itertools
import logging
import secrets
import threading
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor, wait
from dataclasses import dataclass, replace
from functools import partial
from random import Random

from backup_client import BackupClient, restore_backup
from batches import BatchGenerator, create_write
from client import Connection, SqlError
from ledger import LedgerGenerator
from load_client import LoadClient
from queries import AUDIT_TEMPLATES, TEMPLATES
from query_client import QueryClient
from schema import TABLES, get_create_statement, get_reader_role, get_view_statements
from schema_client import SchemaClient
from snapshot_client import record_snapshot

# Batches that arrive while this many are unresolved are skipped, which bounds the backlog of an outage.
MAXIMUM_PENDING_BATCHES = 24
MAXIMUM_THREAD_COUNT = 1000
PLACEMENT_INTERVAL_SECONDS = 10
BACKUP_INTERVAL_SECONDS = 15
# The longest pause between two rounds of each sequential workload.
MAXIMUM_SCHEMA_PAUSE_SECONDS = 8
MAXIMUM_LEDGER_PAUSE_SECONDS = 3
MAXIMUM_SNAPSHOT_PAUSE_SECONDS = 20
# Long enough for a query to outlast most faults.
LONG_DEADLINE = "20000ms"
MINIMUM_STALL_SECONDS = 0.1


@dataclass(frozen=True)
class Workload:
    seed: int
    duration_seconds: float
    queries_per_second: float
    batches_per_second: float
    shipment_count: int
    recovery_timeout_seconds: float
    backup_directory: str | None


class Recorder:
    def __init__(self, endpoints, workload, history):
        self._endpoints, self._workload, self._history = endpoints, workload, history
        self._prefix = f"check{int(time.time())}_"
        self._stop_event = threading.Event()
        self._generator = BatchGenerator(Random(f"{workload.seed} data"), workload.shipment_count)
        self._loads = LoadClient(endpoints, self._prefix, history, self._stop_event)
        self._queries = QueryClient(endpoints, self._prefix, partial(history.write_event, "query"))
        self._ledger = LedgerGenerator(Random(f"{workload.seed} ledger"), workload.shipment_count)
        reader = {"user": get_reader_role(self._prefix), "password": secrets.token_hex(16)}
        self._reader_endpoints = [replace(endpoint, **reader) for endpoint in endpoints]
        self._reader_queries = QueryClient(self._reader_endpoints, self._prefix, partial(history.write_event, "query"))
        self.backups = BackupClient(endpoints, workload.backup_directory, history)
        self._executor = ThreadPoolExecutor(MAXIMUM_THREAD_COUNT)
        self._batch_indexes = itertools.count()
        self._batch_futures = []
        self._query_futures = []

    def load_initial_data(self, declares_cascades=True):
        """Requires a healthy cluster. The tables of storage format 1 cascade without declaring it, and stay so."""
        self._history.write_event(
            "header", prefix=self._prefix, coordinator_count=len(self._endpoints), **vars(self._workload)
        )
        with Connection(self._endpoints[0], 60) as connection:
            # Releases before 0.6.0 give admin estimates, and refuse the grant.
            if connection.execute_simple("SHOW cohash.answer_mode").rows[0][0] == "explicit":
                connection.execute_simple("GRANT analysts TO admin")
            for name in TABLES:
                sql = get_create_statement(name, self._prefix)
                connection.execute_simple(sql if declares_cascades else sql.replace(" ON DELETE CASCADE", ""))
        operations = self._generator.create_initial_batch() + self._ledger.create_initial_operations()
        if not self._loads.load_batch(self._register_batch(operations), operations, Random(0)):
            raise RuntimeError("the initial batch failed; its error is the last event of the history")
        self._generator.acknowledge_batch(operations)

    def create_views(self) -> None:
        """Requires a healthy cluster of this release. Also records the first placement."""
        with Connection(self._endpoints[0], 60) as connection:
            for sql in get_view_statements(self._prefix, self._reader_endpoints[0].password):
                connection.execute_simple(sql)
        self.record_placement(self._endpoints[0])

    def warm_up_cluster(self):
        """A JVM's first execution of each query loads its classes."""
        for coordinator_index, name in itertools.product(range(len(self._endpoints)), TEMPLATES):
            parameters = TEMPLATES[name].create_parameters(Random(0))
            settings = {"cohash.deadline": "60000ms"}
            self._get_query_client(name).run_query(coordinator_index, "simple", name, parameters, settings)

    def run_workload(self):
        monitors = [self._executor.submit(task) for task in (self._monitor_stalls, self._monitor_placement)]
        try:
            schedulers = [
                self._executor.submit(self._schedule_arrivals, self._submit_query, self._workload.queries_per_second),
                self._executor.submit(self._schedule_arrivals, self._submit_batches, self._workload.batches_per_second),
                self._executor.submit(self._change_schema),
                self._executor.submit(self._write_ledger),
                self._executor.submit(self._record_snapshots),
            ]
            if self._workload.backup_directory:
                schedulers.append(self._executor.submit(self._write_backups))
            _join_futures(schedulers)
            _join_futures(self._query_futures)
            logging.info("The workload has ended; waiting for recovery.")
            recovery_deadline = time.time() + self._workload.recovery_timeout_seconds
            unresolved_count = len(wait(self._batch_futures, self._workload.recovery_timeout_seconds).not_done)
            recovered = self._wait_until_replicated(recovery_deadline)
        finally:
            self._stop_event.set()
        _join_futures(self._batch_futures + monitors)
        self._history.write_event("recovery", recovered=recovered, unresolved_batch_count=unresolved_count)
        for coordinator_index in range(len(self._endpoints)):
            self._audit_coordinator(coordinator_index)

    def audit_other_replicas(self, paused_nodes: list[str]) -> None:
        """Reads every table while `paused_nodes` are paused, so that their partners' replicas are compared."""
        self._audit_tables(self._endpoints, 0, partial(self._history.write_event, "query", paused_nodes=paused_nodes))

    def record_restore(self, endpoint, index_file):
        """Restores a backup into the new cluster at `endpoint`, and records all that this then has."""
        restore_backup(endpoint, index_file)
        self._history.write_event("restore", index_file=index_file, versions=self._read_batch_versions(endpoint))
        self._audit_tables([endpoint], 0, partial(self._history.write_event, "restored", index_file=index_file))

    def _schedule_arrivals(self, submit_request, rate_per_second):
        random = Random(f"{self._workload.seed} {submit_request.__name__}")
        arrival_time = time.time()
        end_time = arrival_time + self._workload.duration_seconds
        while (arrival_time := arrival_time + random.expovariate(rate_per_second)) < end_time:
            if self._stop_event.wait(arrival_time - time.time()):
                return
            submit_request(Random(random.random()))

    def _write_backups(self):
        end_time = time.time() + self._workload.duration_seconds
        for coordinator_index in itertools.cycle(range(len(self._endpoints))):
            if time.time() + BACKUP_INTERVAL_SECONDS > end_time or self._stop_event.wait(BACKUP_INTERVAL_SECONDS):
                return
            self.backups.write_backup(coordinator_index)

    def _change_schema(self) -> None:
        random = Random(f"{self._workload.seed} schema")
        client = SchemaClient(self._endpoints, self._reader_endpoints, self._prefix, self._history, random)
        for round_index in self._schedule_rounds(random, MAXIMUM_SCHEMA_PAUSE_SECONDS):
            client.run_round(round_index)

    def _record_snapshots(self) -> None:
        random = Random(f"{self._workload.seed} snapshots")
        for round_index in self._schedule_rounds(random, MAXIMUM_SNAPSHOT_PAUSE_SECONDS):
            record_snapshot(self._endpoints, self._prefix, self._history, random, round_index)

    def _write_ledger(self) -> None:
        """Reads a digest after each round, because a later round may delete a wrong row."""
        random = Random(f"{self._workload.seed} ledger rounds")
        settings = {"cohash.deadline": LONG_DEADLINE, "cohash.answer_mode": "exact"}
        timeout_seconds = self._workload.duration_seconds + self._workload.recovery_timeout_seconds
        for _ in self._schedule_rounds(random, MAXIMUM_LEDGER_PAUSE_SECONDS):
            futures = [self._submit_batch(operations, random) for operations in self._ledger.create_batches()]
            wait(futures, timeout_seconds)  # It times out only after the last round.
            self._queries.run_query(random.randrange(len(self._endpoints)), "simple", "ledger_digest", [], settings)

    def _schedule_rounds(self, random: Random, maximum_pause_seconds: float) -> Iterator[int]:
        """Yields round indexes, with a random pause after each round, until the end of the workload."""
        end_time = time.time() + self._workload.duration_seconds
        for round_index in itertools.count():
            yield round_index
            if self._stop_event.wait(random.uniform(0, maximum_pause_seconds)) or time.time() > end_time:
                return

    def _get_query_client(self, template: str) -> QueryClient:
        return self._reader_queries if TEMPLATES[template].is_restricted else self._queries

    def _submit_query(self, random):
        name = random.choice(list(TEMPLATES))
        deadlines = ["400ms"] if TEMPLATES[name].is_slow() else ["3000ms"] * 8 + ["1000ms", "200ms", LONG_DEADLINE]
        settings = {"cohash.deadline": random.choice(deadlines)}
        mode_draw = random.random()
        if mode_draw < 0.35:
            settings["cohash.sample_percent"] = random.choice(["1", "5", "20", "50", "90", "99"])
        elif mode_draw < 0.47:
            settings["cohash.answer_mode"] = "exact"
        elif mode_draw < 0.5:
            settings["cohash.max_error"] = "20%"
        if random.random() < 0.1 and self._queries.latest_version > 8 and TEMPLATES[name].can_pin_version:
            settings["cohash.load_version"] = str(self._queries.latest_version - random.randrange(6))
        arguments = (
            random.choice(["simple", "extended", "http"]),
            name,
            TEMPLATES[name].create_parameters(random),
            settings,
        )
        coordinator_index = random.randrange(len(self._endpoints))
        run_query = self._get_query_client(name).run_query
        self._query_futures.append(self._executor.submit(run_query, coordinator_index, *arguments))

    def _submit_batches(self, random):
        if sum(not future.done() for future in self._batch_futures) < MAXIMUM_PENDING_BATCHES:
            for operations in self._generator.create_batches():
                self._submit_batch(operations, random)

    def _submit_batch(self, operations: list[dict], random: Random) -> Future:
        batch_id = self._register_batch(operations)
        future = self._executor.submit(self._run_batch, batch_id, operations, Random(random.random()))
        self._batch_futures.append(future)
        return future

    def _register_batch(self, operations):
        batch_id = f"{self._prefix}{next(self._batch_indexes)}"
        self._history.write_event("batch", batch_id=batch_id, operations=operations)
        return batch_id

    def _run_batch(self, batch_id, operations, random):
        draw = random.random()
        if draw < 0.06:
            self._loads.send_attempt(batch_id, operations, random.choice(["rollback", "disconnect"]), random)
            return
        if draw < 0.2:  # The retry races with this attempt, usually on another coordinator.
            self._loads.send_attempt(batch_id, operations, "unconfirmed_commit", random)
        if not self._loads.load_batch(batch_id, operations, random, retry_failures=draw < 0.8):
            return
        self._generator.acknowledge_batch(operations)
        # A query directly after the acknowledgement is the most likely to read a stale version.
        if random.random() < 0.3:
            parameters = TEMPLATES["parcel_totals"].create_parameters(random)
            coordinator_index = random.randrange(len(self._endpoints))
            self._queries.run_query(
                coordinator_index, "simple", "parcel_totals", parameters, {"cohash.deadline": "3000ms"}
            )
        if random.random() < 0.15:
            self._loads.send_attempt(batch_id, operations, "commit", random)
        elif random.random() < 0.1:
            extra_lane = create_write("insert", "lanes", [[1000 + random.randrange(10**9), "altered", 1]])
            self._loads.send_attempt(batch_id, [*operations, extra_lane], "altered_commit", random)

    def _monitor_stalls(self):
        previous_time = time.time()
        while not self._stop_event.wait(0.02):
            current_time = time.time()
            if current_time - previous_time > MINIMUM_STALL_SECONDS:
                self._history.write_event("stall", started_at=previous_time, ended_at=current_time)
            previous_time = current_time

    def _monitor_placement(self):
        for endpoint in itertools.cycle(self._endpoints):
            if self._stop_event.wait(PLACEMENT_INTERVAL_SECONDS):
                return
            try:
                self.record_placement(endpoint)
            except (OSError, SqlError) as error:
                logging.info("No placement from %s:%d: %r", endpoint.host, endpoint.sql_port, error)

    def record_placement(self, endpoint):
        with Connection(endpoint, 10) as connection:
            partitions = connection.execute_simple("SELECT node_ids, count(*) FROM cohash.partitions GROUP BY 1").rows
            split_keys = connection.execute_simple(
                f"SELECT key FROM cohash.split_keys WHERE table_name = '{self._prefix}shippers'"
            ).rows
            zones = {
                f"{role}-{process_id}": zone
                for role in ("node", "coordinator")
                for process_id, zone in connection.execute_simple(f"SELECT {role}_id, zone FROM cohash.{role}s").rows
                if zone
            }
        groups = [
            [[f"node-{node_id}" for node_id in ids.strip("{}").split(",")], int(count)] for ids, count in partitions
        ]
        self._history.write_event(
            "placement", time=time.time(), replica_groups=groups, split_keys=[row[0] for row in split_keys], zones=zones
        )

    def _wait_until_replicated(self, deadline):
        sql = "SELECT quorum_available AND healthy_partition_count = partition_count FROM cohash.cluster"
        pending_endpoints = list(self._endpoints)
        while pending_endpoints and time.time() < deadline:
            try:
                with Connection(pending_endpoints[-1], 10) as connection:
                    if connection.execute_simple(sql).rows == [["t"]]:
                        pending_endpoints.pop()
                        continue
            except (OSError, SqlError) as error:
                logging.info("Waiting for %s: %r", pending_endpoints[-1].host, error)
            time.sleep(2)
        return not pending_endpoints

    def _audit_coordinator(self, coordinator_index):
        try:
            versions = self._read_batch_versions(self._endpoints[coordinator_index])
            self._history.write_event("versions", coordinator=f"coordinator-{coordinator_index}", versions=versions)
        except (OSError, SqlError) as error:
            logging.warning("No batch versions from coordinator-%d: %r", coordinator_index, error)
        self._audit_tables(self._endpoints, coordinator_index, partial(self._history.write_event, "query"))

    def _read_batch_versions(self, endpoint):
        sql = f"SELECT batch_id, load_version FROM cohash.batches WHERE starts_with(batch_id, '{self._prefix}')"
        with Connection(endpoint, 60) as connection:
            rows = connection.execute_simple(sql + " AND state = 'committed'").rows
        return [[batch_id, int(version)] for batch_id, version in rows]

    def _audit_tables(self, endpoints, coordinator_index, write_event):
        # New connections, because idle ones may predate a fault.
        queries = QueryClient(endpoints, self._prefix, write_event)
        for name in AUDIT_TEMPLATES:
            queries.run_query(
                coordinator_index, "simple", name, [], {"cohash.deadline": "60000ms", "cohash.answer_mode": "exact"}
            )


def _join_futures(futures):
    """Waits for the futures, and raises the first exception among them."""
    for future in futures:
        future.result()
