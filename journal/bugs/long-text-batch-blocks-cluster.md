# A block of over 2 GiB of text made every table unreadable

Found by a model, testing independently. On any heap, the array length of 1,024 long values overflowed, and each pass of the nodes failed. The
fixes are those of [long-text-batch-kills-nodes.md](long-text-batch-kills-nodes.md) and, for the other tables,
[dropped-parent-blocks-cluster.md](dropped-parent-blocks-cluster.md). The test is the script `long_text_batch_blocks_cluster.py`.
