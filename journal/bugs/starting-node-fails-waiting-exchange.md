# A starting node failed an exchange that waited for it

- **Found by** a model, testing independently.
- **Symptom.** An exact query that waited for two restarting replicas failed with `57P03`, "has no handler for request type".
- **Cause.** A node listens before it registers its handlers. `ShuffleDispatch` had its own list of the errors that concern only one node, and that lacked `57P03`. Writes had a complete one.
- **Fix.** Both use `rpc.NodeErrors`. The node counts as lost, and the exchanges run again, without it if its partitions have other replicas.
  Polls and range requests are one-way messages, which are repeated, and a refused block of a stream is sent again, so those had no such error.
- **Test.** The script `starting_node_fails_waiting_exchange.py`.
- **Cost.** A lasting error of the only replica, such as a failed checksum, now ends the query with `53000` at its deadline. The message has the node's error.
