# A node that missed a dropped child's first batch never caught up

Found by two models, testing independently. A node that was paused, down or merely busy stayed behind on every table. The cause and the fix
are those of [dropped-parent-blocks-cluster.md](dropped-parent-blocks-cluster.md). The test is the script `dropped_parent_blocks_catch_up.py`.
