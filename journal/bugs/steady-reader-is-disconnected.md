# A slow but steady reader was disconnected

Found by a model, testing independently.

**Symptom.** An export that was read at 9 kB/s ended after 60 s.

**Cause.** The timeout measured one blocking write, which Linux resumes only when a third of the send buffer is free.

**Fix.** While a write is blocked, any change of the socket's send queue (`SendQueues`) restarts the timeout.

**What was tried.** A small send buffer would limit the throughput over long links, and disconnect slow readers of
results that fit into the buffer today.

**Test.** `steady_reader_is_disconnected.py`; `SendQueuesTest`.

**Cost.** `/proc/net/tcp` is read every 2 s while a write has been blocked for 6 s. A client that takes less than a step
of its receive window in 60 s still looks stopped.
