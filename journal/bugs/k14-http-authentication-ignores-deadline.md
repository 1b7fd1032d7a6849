# HTTP authentication made a query late after wrong passwords

Known before, from a model's independent check: 0.82 s under a deadline of 0.4 s.

The wait for the latest roles already respected the deadline. What remained was the throttle of wrong passwords, which delayed a right one
for up to 10 s. A request of `/api/v1/sql` whose delay would pass its deadline now fails at once with `53000`. The refusal does not depend on the
password, so it reveals nothing about it. Skipping the delay for right passwords was rejected, since a guesser would then need to wait for no answer.

`LoginThrottleTest` and `HttpApiTest.countsAuthenticationTowardTheDeadline` show it. It costs a write over HTTP a retry where it used to wait;
a token is never delayed.
