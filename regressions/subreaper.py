"""Runs the command `argv[2:]`, kills the processes that it leaves, and writes the CPU seconds of all to `argv[1]`.

Servers outlive the launcher that starts them, so only a subreaper (see prctl(2)) can account for their time.
"""

import contextlib
import ctypes
import os
import resource
import signal
import sys
from pathlib import Path

import psutil

PR_SET_CHILD_SUBREAPER = 36


def kill_descendants() -> None:
    while descendants := psutil.Process().children(recursive=True):
        for process in descendants:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.kill()
        os.wait()


def main() -> int:
    if ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) != 0:
        raise OSError("prctl(PR_SET_CHILD_SUBREAPER) failed")
    command_pid = os.posix_spawnp(sys.argv[2], sys.argv[2:], os.environ, setsigdef=[signal.SIGINT, signal.SIGPIPE])
    signal.signal(signal.SIGINT, lambda *_: os.kill(command_pid, signal.SIGINT))
    signal.signal(signal.SIGTERM, lambda *_: os.kill(command_pid, signal.SIGKILL))
    while (child := os.wait())[0] != command_pid:
        pass
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    kill_descendants()
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    Path(sys.argv[1]).write_text(f"{usage.ru_utime + usage.ru_stime:.1f}\n")
    return os.waitstatus_to_exitcode(child[1])


if __name__ == "__main__":
    sys.exit(main())
