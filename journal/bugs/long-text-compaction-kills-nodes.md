# Compaction of small batches of long text ends nodes

**Found by** a model, testing independently, after another had suspected it by reading.

Batches of 4 MB were applied, and their merge exhausted a heap of 256 MiB. The cause and the fix are those of [long-text-batch-kills-nodes.md](long-text-batch-kills-nodes.md): text was copied 1,024 rows at a time, whatever its size.

**Test.** `regressions/data-loss/long_text_compaction_kills_nodes.py`.
