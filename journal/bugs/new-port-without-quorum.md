# Without a quorum, a node on a new port serves nothing (open)

- **Found by** reading the manual; a model reproduced it.
- **Symptom.** Two of three coordinators are down, and the nodes restart on other ports. Queries fail with `53000`, "4 down", instead of answering with `no quorum`.
- **Cause.** A coordinator learns a node's address only from the log entry `RegisterNode`, which cannot commit.
- **Why it is open.** Queries would need addresses from outside the log, of processes that no quorum has accepted as the cluster's. That was not built. A node with a fixed `--port` keeps its address.
- **Test.** The script `new_port_without_quorum.py`.
