# Password guesses over many role names were not slowed

Found by a model, reading the code.

## How it showed

By reading `LoginThrottle`: a client could try one password on any number of roles at full speed.

## Cause

Failures were counted only for each role and address.

## Fix

Each address also has a limit, of 20 failures and then four a second. One role adds at most one a second, so one client with an old password delays no other role.

## Test

`LoginThrottleTest.limitsGuessesThatAreSpreadOverRoleNames`.

## Cost and limits

A guesser delays or blocks the logins of all roles at its own address, such as a proxy's. Each coordinator counts alone.
