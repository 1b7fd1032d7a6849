# The loader and the shell waited forever for a paused coordinator

Found by a model, testing independently.

**Symptom.** The loader printed nothing 75 s after the pause, under `--timeout 15`. The shell had no timeout at all.

**Cause.** The driver's timeout covers only reads, and the kernel of a paused process still answers keepalives.

**Fix.** `WatchedSocket` applies that timeout to writes. While any operation is blocked for 5 s, it also probes the
coordinator on new connections, and closes after three probes of 5 s without a response.

**What was tried.** A fixed timeout does not suit the shell, whose statements may take hours.

**Test.** `loader_hangs_on_paused_coordinator.py`; `WatchedSocketTest`.

**Cost.** A probe every 5 s during a long statement. A pause of 20 s ends a shell session that is waiting for a result.
