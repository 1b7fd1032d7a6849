# Commands on a copied cluster directory acted on the original

- **Found by** a model, testing independently.
- **Symptom.** `cluster start` of the copy printed the original's URL, `sql --directory` dropped the original's table, and `cluster stop` stopped it.
- **Cause.** `cluster.json` has absolute paths, pids and ports, and nothing compared them with the directory that it was read from.
- **Fix.** `ClusterFile.readFile` drops them when the directory differs. `cluster start` then chooses ports; commands that need ports are refused until it has. A copy never prefers the original's ports, since it has the same keys and cluster id. A moved directory keeps its URLs.
- **Test.** The script `copied_cluster_controls_original.py`; `RelocatedClusterTest`.
