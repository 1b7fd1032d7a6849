# `client_min_messages` removed the label from the HTTP API and the console

Found by a model, comparing the manual with the requirements.

## How it showed

With `client_min_messages = warning`, as a statement or a role's default, `label` was `null`, and the console had no Exact or Approximate banner.

## Cause

The API parsed the label from the notices that the setting had let through.

## Fix

A session gives each label to `Client.labelListener` before it applies the setting. `notices` still follows the setting.

## Test

`HttpOutcomeTest.labelsAnAnswerWhoseNoticeIsHidden`.
