# A heap that fills between two checks can end a process (open, not reproduced)

- **Found by** reasoning about [the heap guard](wide-text-join-kills-nodes.md).
- **Cause.** The guard acts at checkpoints. If queries take the last bytes between two of them, an allocation of another thread fails first, and that ends the process with status 3.
- **What was tried.** No process exited in either of two runs on 4 cores, with nodes of 256 MiB. In one, 48 clients sent 807 queries whose single values have up to a million elements.
  In the other, 16 clients sent the queries of seeds 500 to 579 of `HeavyQueryGenerator`.
- **Test.** None shows it. `HeavyQueryTest` fails on any exit.
