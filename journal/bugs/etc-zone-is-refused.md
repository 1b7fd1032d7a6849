# The loader refuses the zone Etc/GMT-1

- **Found by** a model, reviewing the refusal of `GMT+1`.
- **Symptom.** A timestamp with that zone name was refused as ambiguous, although the name has one meaning.
- **Cause.** `ValueReader.PREFIXED_OFFSET` also matched inside the name.
- **Fix.** It does not match after `Etc/`.
- **Test.** `ValueReaderTest`.
