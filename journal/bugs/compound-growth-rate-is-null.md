# A compound growth rate had only bounds

- **Found by** a model, testing independently.
- **Symptom.** `power(a / b, 1.0 / 3) - 1` was NULL, although release 0.4.0 showed it.
- **Cause.** The rule for formulas whose errors cancel counted a power as two uses of each total, so any subtraction above it matched.
- **Fix.** A power uses its base once. The power of a base that may be near 0 has its own rules.
- **Tests.** `compound_growth_rate_is_null`.
- **Cost.** None known.
