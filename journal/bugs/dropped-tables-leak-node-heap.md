# Nodes kept the dictionaries of dropped tables

- **Found by** a model, testing independently.
- **Symptom.** After 21 cycles of creating, loading and dropping a table of 1,000 text columns, nodes with 256 MiB ran out of heap.
- **Cause.** `SharedDictionaries` removed no entry, and each column could take 8 KiB beyond the budget.
- **Fix.** A drop removes the table's dictionaries and returns their budget. The 8 KiB come from a reserve of the budget's size, which also
  bounds them for live tables. A dropped table gets no new dictionary, or a running query could mix the codes of two.
- **Test.** The script `dropped_tables_leak_node_heap.py`.
- **Cost.** Once the reserve is spent, further small text columns are read without a dictionary.
