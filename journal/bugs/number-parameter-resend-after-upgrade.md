# A resend with a number parameter got 23505 after an upgrade

- **Found by** a model, testing [an earlier fix](digest-ignores-parameter-type.md).
- **Symptom.** An earlier build of format 3 commits an `UPDATE` with a declared floating-point parameter. After the upgrade, the identical resend failed.
- **Cause.** The parameter's type also entered the two digests that are compared with that build's ids.
- **Fix.** The row digest without positions omits the types. The request digest has them in a suffix, which counts only if the stored one has a suffix too.
- **Cost.** Up to 17 more characters per id.
- **Test.** `ContentDigestTest`.
