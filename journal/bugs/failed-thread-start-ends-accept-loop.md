# A failed thread start ended the accept loop for good

Found by a model, reading the code.

`PgServer` caught only `IOException`. If the operating system refused a connection's thread, the `OutOfMemoryError` ended the
accepting thread, and the coordinator took no further SQL connection. An error in the periodic check of connections likewise ended all later checks.

The client now gets `53000`, and the loop continues after 20 ms. `PgServerTest.acceptsConnectionsAfterAFailedThreadStart` injects the failure;
it was not reproduced with a real limit on threads.
