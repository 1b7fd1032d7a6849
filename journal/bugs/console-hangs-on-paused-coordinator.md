# The console hung beside a paused coordinator

Found by a model, testing independently.

## How it showed

Run, Cancel and Log out all hung. An INSERT that was cancelled 6 s earlier committed when the coordinator resumed.

## Cause

Those requests had no timeout, and the server dropped a cancellation that overtook its request.

## Fix

A run first checks the login, with a timeout, so its statements are not sent to a coordinator that is already paused. While they run, the
page polls `/health/live`; a fixed timeout would end long writes. The server remembers cancelled ids. A logout is local, and does not reload.

## Test

`ConsoleFaultTest.releasesThePageBesideAPausedCoordinator`, `HttpOutcomeTest.cancelsARequestThatArrivesAfterItsCancellation`.

## Cost and limits

One more round trip for each run. A pause of over 9 s cancels the run. Statements that reached a coordinator before its pause race their
cancellation when it resumes, so the page says "Outcome unknown".
