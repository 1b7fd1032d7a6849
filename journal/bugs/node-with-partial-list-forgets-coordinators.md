# A node with a partial or differently spelled list forgot the other coordinators

- **Found by** a model, testing independently.
- **Symptom.** A node listed one coordinator, by its host name or as a follower without clients. After that one was dropped and the node restarted, it never rejoined.
- **Cause.** A node stored addresses only from a poll whose sender was in its list, letter for letter. It kept the other admitted ones in memory.
- **Fix.** It also stores them if the sender lists a stored member, or if the process at a stored address lists the sender. A sender that only previous addresses link to the node is still not stored.
- **Tests.** `node_with_host_name_forgets_coordinators.py` and `node_listing_follower_forgets_coordinators.py`, which failed for the tester without the fix.
- **Cost.** None.
