"""Checks Cohash's promises from outside. README.md describes the commands."""

import argparse
import logging
import signal
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

from client import parse_endpoint
from fault_injector import FaultInjector
from history import HistoryWriter, parse_history
from judge import judge_promises
from local_cluster import LocalCluster
from partitionable_cluster import PartitionableCluster, enter_network_namespace
from probes import run_probes
from recorder import Recorder, Workload
from repair_injector import REPAIR_GRACE_SECONDS, RepairInjector
from timeline import Tolerances, parse_faults

ZONE_COUNT = 3


def record_history(arguments):
    with open(arguments.history, "x", encoding="utf-8") as history_file:
        recorder = Recorder(get_endpoints(arguments), get_workload(arguments), HistoryWriter(history_file))
        recorder.load_initial_data()
        recorder.create_views()
        recorder.warm_up_cluster()
        logging.info("The initial data is loaded; faults may start.")
        recorder.run_workload()
    return True


def judge_history(arguments):
    with open(arguments.history, encoding="utf-8") as history_file:
        history = parse_history(history_file)
    faults = parse_faults(arguments.timeline.read_text().splitlines())
    tolerances = Tolerances(arguments.clock_margin, arguments.recovery_time, arguments.latency_margin)
    return print_verdicts(judge_promises(history, faults, tolerances))


def probe_cluster(arguments):
    return print_verdicts(run_probes(get_endpoints(arguments)))


def check_local_cluster(arguments):
    if arguments.cut_links:
        enter_network_namespace()
    arguments.directory.mkdir(parents=True)
    arguments.history, arguments.timeline = arguments.directory / "history.jsonl", arguments.directory / "timeline.txt"
    arguments.backup_directory = str(arguments.directory.resolve() / "backups")
    cluster = create_cluster(arguments, "cluster", PartitionableCluster if arguments.cut_links else LocalCluster)
    old_cluster = arguments.upgrade_from and LocalCluster(arguments.upgrade_from, arguments.directory / "cluster")
    start_options = ("--nodes", arguments.nodes, "--partitions", arguments.partitions)
    if arguments.zones:
        start_options += ("--zones", ZONE_COUNT)
    if arguments.repair_faults:
        start_options += ("--repair-grace-period", REPAIR_GRACE_SECONDS)
    with open(arguments.history, "x", encoding="utf-8") as history_file, open(arguments.timeline, "x") as timeline_file:
        with (old_cluster or cluster).run_processes(*start_options):
            recorder = Recorder(cluster.get_endpoints(), get_workload(arguments), HistoryWriter(history_file))
            if arguments.repair_faults:
                injector = RepairInjector(cluster, Random(arguments.seed), timeline_file, recorder.record_placement)
            else:
                injector = FaultInjector(cluster, Random(arguments.seed), timeline_file)
            recorder.load_initial_data(declares_cascades=not old_cluster)
            if old_cluster:
                old_cluster.run_command("stop")
                injector.interrupt_conversion()
            recorder.create_views()
            recorder.warm_up_cluster()
            probe_verdicts = run_probes(cluster.get_endpoints())
            with ThreadPoolExecutor() as executor:
                injection = executor.submit(
                    injector.inject_faults, arguments.duration, arguments.aim_at_commits, arguments.faults
                )
                recorder.run_workload()
                injection.result()
            audit_replicas(cluster, recorder)
        record_restores(recorder, arguments)
    return print_verdicts(probe_verdicts) & judge_history(arguments)


def audit_replicas(cluster: LocalCluster, recorder: Recorder) -> None:
    """Pauses the nodes of each zone in turn, or without zones each node, and reads every table from the others."""
    for process_ids in cluster.get_zones() or [[process_id] for process_id in cluster.get_processes()]:
        if node_ids := [process_id for process_id in process_ids if process_id.startswith("node")]:
            cluster.wait_until_ready()
            cluster.send_signal(node_ids, signal.SIGSTOP)
            recorder.audit_other_replicas(node_ids)
            cluster.send_signal(node_ids, signal.SIGCONT)


def record_restores(recorder, arguments):
    """Restores the last backup, and a random earlier one, into clusters of other node counts."""
    earlier_files, last_files = recorder.backups.index_files[:-1], recorder.backups.index_files[-1:]
    Random(arguments.seed).shuffle(earlier_files)
    for node_count, index_file in zip((2, 3), last_files + earlier_files):
        cluster = create_cluster(arguments, f"restored-{node_count}")
        with cluster.run_processes("--nodes", node_count, "--partitions", arguments.partitions, "--coordinators", 1):
            recorder.record_restore(cluster.get_endpoints()[0], index_file)


def create_cluster(arguments, directory_name, cluster_class=LocalCluster):
    properties = {"minBucketedRowCount": arguments.bucket_rows, "minSplitBytes": arguments.split_bytes}
    if arguments.force_exchanges:
        properties["minShuffleRows"] = 0
    if arguments.force_node_writes:
        properties["minNodeWriteRowCount"] = 0
    java_options = [f"-Dcohash.{name}={value}" for name, value in properties.items() if value is not None]
    return cluster_class(arguments.cohash, arguments.directory / directory_name, java_options)


def print_verdicts(verdicts):
    """Returns whether no promise was violated."""
    for verdict in verdicts:
        print(verdict.format_report())
    return not any(verdict.is_violated() for verdict in verdicts)


def get_endpoints(arguments):
    password = arguments.password_file.read_text().strip() if arguments.password_file else None
    http_ports = arguments.http_port or [8433] * len(arguments.url)
    return [
        parse_endpoint(url, port, password, arguments.certificate)
        for url, port in zip(arguments.url, http_ports, strict=True)
    ]


def get_workload(arguments):
    return Workload(
        arguments.seed,
        arguments.duration,
        arguments.query_rate,
        arguments.batch_rate,
        arguments.shipments,
        arguments.recovery_timeout,
        arguments.backup_directory,
    )


def add_connection_options(parser):
    parser.add_argument(
        "--url",
        action="append",
        required=True,
        help="postgresql://admin@HOST:PORT/cohash of each coordinator, in id order",
    )
    parser.add_argument("--http-port", action="append", type=int, help="one for each --url; 8433 if omitted")
    parser.add_argument("--password-file", type=Path, help="for URLs without a password")
    parser.add_argument("--certificate", help="the trusted server certificate; enables TLS")


def add_workload_options(parser):
    parser.add_argument("--seed", type=int, default=1, help="of the data, the requests and the local faults")
    parser.add_argument("--duration", type=float, default=600, help="seconds of workload")
    parser.add_argument("--query-rate", type=float, default=8, help="queries per second")
    parser.add_argument("--batch-rate", type=float, default=1, help="batches per second")
    parser.add_argument("--shipments", type=int, default=15000, help="initial rows; keys are split only above 10,000")
    parser.add_argument(
        "--recovery-timeout",
        type=float,
        default=300,
        help="seconds after the workload until all replicas must be current",
    )


def add_tolerance_options(parser, clock_margin, recovery_time):
    parser.add_argument(
        "--clock-margin", type=float, default=clock_margin, help="largest error of the timeline, in seconds"
    )
    parser.add_argument(
        "--recovery-time", type=float, default=recovery_time, help="seconds after a fault until its processes must work"
    )
    parser.add_argument(
        "--latency-margin", type=float, default=0.25, help="seconds allowed for the network and the client"
    )


def parse_arguments():
    parser = argparse.ArgumentParser(prog="python3 checks", description=__doc__)
    commands = parser.add_subparsers(required=True)

    def add_command(name, run_command, description):
        command = commands.add_parser(name, help=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
        command.set_defaults(run_command=run_command)
        return command

    record = add_command("record", record_history, "run the workload on a cluster, and write its history")
    record.add_argument("--history", type=Path, required=True)
    record.add_argument("--backup-directory", help="a path that all servers share; enables backups")
    add_connection_options(record)
    add_workload_options(record)

    judge = add_command("judge", judge_history, "check a history against each promise")
    judge.add_argument("--history", type=Path, required=True)
    judge.add_argument("--timeline", type=Path, required=True)
    add_tolerance_options(judge, clock_margin=2, recovery_time=20)

    add_connection_options(add_command("probe", probe_cluster, "check the promises that need no faults"))

    local = add_command("local", check_local_cluster, "start a cluster, then probe, record under faults and judge")
    local.add_argument("--directory", type=Path, required=True, help="a new directory for the cluster and the history")
    local.add_argument(
        "--cohash", type=Path, default=Path(__file__).resolve().parent.parent / "bin/cohash", help="the executable"
    )
    local.add_argument("--nodes", type=int, default=6, help="data nodes")
    local.add_argument("--partitions", type=int, default=400, help="partitions")
    local.add_argument("--bucket-rows", type=int, help="put partitions of this many rows in bucket order")
    local.add_argument("--split-bytes", type=int, help="merge groupings of this many bytes by hash ranges")
    local.add_argument("--force-exchanges", action="store_true", help="use exchanges for inputs of any size")
    local.add_argument("--force-node-writes", action="store_true", help="run writes of any size on the nodes")
    local.add_argument("--zones", action="store_true", help="use three zones, and also wipe, pause and cut off one")
    local.add_argument("--faults", nargs="+", help="only the faults of these logged names; not with --repair-faults")
    local.add_argument("--aim-at-commits", action="store_true", help="start each fault at a step of a commit")
    variants = local.add_mutually_exclusive_group()
    variants.add_argument("--cut-links", action="store_true", help="also partition the network; needs root and nft")
    variants.add_argument("--repair-faults", action="store_true", help="damage and fill disks, and replace nodes")
    variants.add_argument(
        "--upgrade-from", type=Path, help="the executable of storage format 1, which loads the initial data"
    )
    add_workload_options(local)
    add_tolerance_options(local, clock_margin=0.2, recovery_time=5)
    arguments = parser.parse_args()
    if getattr(arguments, "faults", None) and arguments.repair_faults:
        parser.error("--faults cannot be combined with --repair-faults")
    return arguments


if __name__ == "__main__":
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    parsed_arguments = parse_arguments()
    sys.exit(0 if parsed_arguments.run_command(parsed_arguments) else 1)
