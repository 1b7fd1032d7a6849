# The commands ignored TLS settings of libpq

- **Found by** a model, testing independently.
- **Symptom.** The shell connected with `sslmode=require` and a wrong `sslrootcert`. `channel_binding=require` and `PGSSLMODE` had no effect.
- **Cause.** The URL went to the JDBC driver, which reads no variables, spells the parameter `channelBinding`, verifies only in the `verify-` modes, and ignores unknown parameters.
- **Fix.** `TlsParameters` translates them, and refuses the checks that the driver lacks. The variables do not apply to the connections by which `cluster` and `demo` manage their own processes.
- **Cost.** With a root certificate, `prefer` no longer reaches a server without TLS, where libpq would fall back. That takes `sslmode=disable`.
- **Test.** `TlsParametersTest`.
- **The first fix** let `PGSSLMODE` override `ssl=true`, as a testing model showed in `environment_overrides_ssl_parameter.py`. It also ignored `requiressl` and `PGREQUIRESSL`.
