# A decommission never ended while one unrelated node was down

- **Found by** a model, testing independently.
- **Symptom.** With the zones `abbbbccc` and node 0 down, node 7 had no partition left, and was still listed after 90 s.
- **Cause.** It deletes the replicated tables only once peers in two zones confirm their copies. It always asked the same few peers, of which all that ran were in one other zone.
- **Fix.** Each assignment names another sample of peers, from the node's own zone and two others.
- **Test.** `decommission_waits_for_first_node.py`
- **Cost.** None.
