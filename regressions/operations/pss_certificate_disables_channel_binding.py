"""A server certificate with an RSA-PSS signature turns channel binding off.

Promise (docs/security.md): SQL clients get SCRAM-SHA-256 inside TLS "with channel binding if the client supports it", and
a certificate from the operator's own authority can replace `server.crt`. PostgreSQL 15 binds to such a certificate.

Trigger: `server.crt` is signed with RSA-PSS and SHA-256, and libpq connects with channel_binding=require.
--control signs the certificate with PKCS #1 v1.5 padding.
"""

import shutil
import subprocess
import time

import psycopg
from harness import IS_CONTROL, report_inconclusive, report_result, start_cluster

STARTUP_TIMEOUT_SECONDS = 90

if shutil.which("openssl") is None:
    report_inconclusive("openssl is not installed")
with start_cluster(2, 4, 1, "--max-heap", 512) as cluster:
    certificate_file, key_file = (cluster.directory / "credentials" / name for name in ("server.crt", "server.key"))
    subprocess.run(
        [
            "openssl",
            "req",
            "-x509",
            "-newkey",
            "rsa:2048",
            "-nodes",
            "-sha256",
            "-days",
            "2",
            "-subj",
            "/CN=localhost",
            "-addext",
            "subjectAltName=IP:127.0.0.1",
            "-sigopt",
            f"rsa_padding_mode:{'pkcs1' if IS_CONTROL else 'pss'}",
            "-keyout",
            key_file,
            "-out",
            certificate_file,
        ],
        check=True,
        capture_output=True,
    )
    coordinator = cluster.list_processes("coordinator")[0]
    cluster.kill_process(coordinator)
    cluster.start_process(coordinator)
    tls_options = {"sslmode": "verify-full", "sslrootcert": str(certificate_file)}
    deadline = time.monotonic() + STARTUP_TIMEOUT_SECONDS
    while True:
        try:
            cluster.open_connection(**tls_options).close()
            break
        except psycopg.OperationalError as error:
            if time.monotonic() > deadline:
                report_inconclusive(f"no TLS connection succeeded within {STARTUP_TIMEOUT_SECONDS} s: {error}")
            time.sleep(0.5)
    try:
        cluster.open_connection(channel_binding="require", **tls_options).close()
        outcome = "connected"
    except psycopg.OperationalError as error:
        outcome = str(error)

report_result(outcome == "connected", f"expected: connected with channel_binding=require; observed: {outcome}")
