# One click in the console wrote twice

Found by a model, testing independently.

## How it showed

A relay forwarded `UPDATE ... SET price = price * 1.1` and closed the connection in place of the response. The page showed one success,
and 100.00 became 121.00.

## Cause

Chromium resends a POST when a reused connection closes. The server forgot a `request_id` when its script ended.

## Fix

`RequestRegistry` keeps the response of each request that may have committed, by role and a hash of the body, and returns it to a resend.
A resend beside its running first copy gets 409, which the page retries. The first version also repeated an `08007` under a batch id, so the documented
retry could never learn the outcome; that request now runs again. A batch id for every run was rejected: it would turn each
schema change into a load version, and fill the replicated state with ids.

## Test

`ConsoleFaultTest.writesOnceWhenTheBrowserResendsARequest`, `HttpOutcomeTest`, `RequestRegistryTest`.

## Cost and limits

Up to 2 KiB for each of a role's last 10,000 writes. A program that sent the same write with the same id on purpose needs new ids.
The record is in one coordinator's memory. So is a token, so the console cannot write twice after a restart or on another coordinator; a client with a
password needs a batch id there.
