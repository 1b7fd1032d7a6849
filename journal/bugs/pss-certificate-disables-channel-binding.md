# A certificate with an RSA-PSS signature turned channel binding off

- **Found by** a model, testing independently.
- **Symptom.** `channel_binding=require` was refused, and other clients connected without binding.
- **Cause.** `ChannelBinding` took the hash function from the signature's name. RSA-PSS has it in its parameters.
- **Fix.** It reads the parameters, and accepts SHA-3 too. Offering SHA-512/256 was tried and made libpq fail, so such a certificate still has no binding.
- **What remains.** The JDBC driver, and so the shell, cannot bind to an RSA-PSS certificate. It connects without binding, or says so under `channel_binding=require`.
- **Test.** The script `pss_certificate_disables_channel_binding.py`.
