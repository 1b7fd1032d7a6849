# Without a quorum, a node on a new port served nothing

- **Found by** reading the manual; a model reproduced it.
- **Symptom.** Two of three coordinators are down, and the nodes restart on other ports. Queries fail with `53000`, "4 down", instead of answering with `no quorum`.
- **Cause.** A coordinator learns a node's address only from the log entry `RegisterNode`, which cannot commit.
- **Fix.** A coordinator uses the address of a failed registration until the log has a later one (`PendingRegistrations`). The node must be a member, with a version of this log.
  That trusts it no more than a node that restarts on a fixed port: content ids still decide what it may answer.
- **Test.** The script `new_port_without_quorum.py`.
