# Concurrent exchanges fail for memory instead of waiting

**This bug is open.**

- **Found by** the [independent check](../independent-check-of-0.4.md); a model wrote the script.
- **Symptom.** Of 48 concurrent exact joins on four nodes of 256 MiB, 27 got 54000. Of 24, one did.
- **Cause.** Probably that no queue counts an exchange's memory. Its buffers are claimed on the event loop, which cannot wait, so a full pool fails the largest query. That query runs once more at once, beside the same others.
- **No fix was tried,** for lack of time. A query that lost its memory to others would have to wait and run again, and the error does not tell it from one that is too large by itself.
- **Test.** `concurrent_exchanges_exceed_memory.py`, expected to fail.
