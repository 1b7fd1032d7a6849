"""A local cluster whose links can be cut. Needs root, `unshare`, `ip`, `ss` and `nft`.

Each process is in one network segment and runs under its group id, by which nft marks the connections that it opens.
"""

import contextlib
import os
import re
import subprocess
import sys

from local_cluster import LocalCluster

# A multiple of the zone count, so that each zone is a union of segments.
SEGMENT_COUNT = 6
FIRST_GROUP_ID = 5000


def enter_network_namespace():
    """Executes the running program again in a new network namespace, so that no rule affects other programs."""
    if os.environ.get("COHASH_CHECKS_NAMESPACE") != os.readlink("/proc/self/ns/net"):
        script = 'ip link set lo up && COHASH_CHECKS_NAMESPACE=$(readlink /proc/self/ns/net) exec "$@"'
        os.execvp("unshare", ["unshare", "--net", "sh", "-c", script, "sh", sys.executable, *sys.argv])


def get_segment(process_id):
    return int(process_id.rpartition("-")[2]) % SEGMENT_COUNT


class PartitionableCluster(LocalCluster):
    @contextlib.contextmanager
    def run_processes(self, *start_options):
        _run_nft(
            "add table inet faults",
            "add chain inet faults marks { type filter hook output priority 0; }",
            "add chain inet faults drops { type filter hook input priority 0; }",
            *(
                f"add rule inet faults marks ct state new meta skgid {group_id} ct mark set {group_id}"
                for group_id in range(FIRST_GROUP_ID, FIRST_GROUP_ID + SEGMENT_COUNT)
            ),
        )
        with super().run_processes(*start_options):
            self.run_command("stop")  # `cluster start` gives all processes one group id.
            self.start_processes(list(self.get_processes()))
            self.wait_until_ready()
            yield self

    def start_processes(self, process_ids):
        for segment in sorted(set(map(get_segment, process_ids))):
            member_ids = [process_id for process_id in process_ids if get_segment(process_id) == segment]
            self.run_command("start-process", *member_ids, group_id=FIRST_GROUP_ID + segment)

    @contextlib.contextmanager
    def cut_links(self, segments):
        """Drops all packets between the processes of `segments` and the other servers. Clients reach both sides."""
        other_segments = set(range(SEGMENT_COUNT)) - segments
        rules = []
        for source_segments, target_segments in ((segments, other_segments), (other_segments, segments)):
            marks = ",".join(str(FIRST_GROUP_ID + segment) for segment in source_segments)
            ports = ",".join(self._list_listening_ports(target_segments))
            rules += [
                f"add rule inet faults drops ct mark {{{marks}}} ct direction {direction} tcp {field} {{{ports}}} drop"
                for direction, field in (("original", "dport"), ("reply", "sport"))
            ]
        _run_nft(*rules)
        try:
            yield
        finally:
            _run_nft("flush chain inet faults drops")

    def _list_listening_ports(self, segments):
        pids = {process["pid"] for name, process in self.get_processes().items() if get_segment(name) in segments}
        sockets = subprocess.check_output(["ss", "--listening", "--tcp", "--numeric", "--processes"], text=True)
        return {port for port, pid in re.findall(r":(\d+) .*?pid=(\d+)", sockets) if int(pid) in pids}


def _run_nft(*commands):
    subprocess.run(["nft", "--file", "-"], input="\n".join([*commands, ""]), text=True, check=True)
