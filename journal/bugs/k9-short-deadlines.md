# Queries with deadlines under 1 s are refused on saturated cores

**This bug is open.**

- **Found by** the independent check, whose "P3 answered" exempts deadlines under 1 s.
- **Symptom.** `python3 checks local --seed 1 --duration 300` ran 9 servers on 6 virtual CPUs of a busy machine. It refused none of 1,431 queries with deadlines of 1 s or more.
  Without the exemption it would have counted 130 of 272 more, with deadlines of 200 or 400 ms. One HTTP response was 0.26 s late: the server's log has 0.39 s of its 0.66 s, and the rest passed before the receipt.
- **Cause.** Not isolated. The queries at 400 ms make up to 216,000 comparisons for each row, so that the nodes run out of time, and they saturate the cores for the others.
  Some refusals came during planning, before any partition was asked.
- **Why the exemption stays.** The judge knows which nodes were healthy, but not whether 1% of the partitions could finish a step in time, which is the condition of P3.
  `SlowNodeTest` requires answers at 200 ms in simulated time.
