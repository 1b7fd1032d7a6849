# Nodes that spell the only coordinator's address differently refused it after it lost a file

- **Found by** a model, retesting [the directory ids](clone-reuses-dropped-coordinator-address.md), which caused it.
- **Symptom.** The nodes list `localhost:7000`, and the coordinator `127.0.0.1:7000`. After it restarted without its file `coordinators`, every query got `53000`, also after all processes restarted.
- **Cause.** A group without a known directory id must have every address that the node knows, and its list never has the node's spelling.
- **Fix.** `CoordinatorAdmission.recognizeGroup` asks the known addresses, and counts each one at which a process of that group responds.
- **Cost.** A refused poll makes the node ask its coordinators once more.
- **Test.** `node_with_host_name_refuses_restored_coordinator.py`.
