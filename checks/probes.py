"""Probes a healthy cluster for the promises that need no fault. Removes its tables and roles afterwards."""

import contextlib
import dataclasses
import json
import re
import secrets
import time

from client import Connection, Response, SqlError, get_basic_authorization, open_http_connection, send_http_request
from sql_probes import PROBES, ROLE_PROBES, SETUP, TABLE_NAMES, Step
from verdict import Verdict

TIMEOUT_SECONDS = 120


def run_probes(endpoints):
    prefix, password, endpoint = f"probe{int(time.time())}_", secrets.token_hex(16), endpoints[0]
    # Roles are created on the first coordinator and used on the last.
    roles = {name: dataclasses.replace(endpoints[-1], user=prefix + name, password=password) for name in ROLE_PROBES}
    with Connection(endpoint, TIMEOUT_SECONDS) as connection:
        connection.execute_simple("GRANT analysts TO admin")
        for sql in SETUP:
            connection.execute_simple(sql.replace("{p}", prefix))
        connection.execute_simple(f"CREATE ROLE {prefix}reader PASSWORD '{password}' IN ROLE analysts")
        connection.execute_simple(f"GRANT SELECT ON {prefix}sites TO {prefix}reader")
        connection.execute_simple(f"ALTER ROLE {prefix}reader SET cohash.answer_mode = explicit")
        connection.execute_simple(f"CREATE ROLE {prefix}loader PASSWORD '{password}' ACCESS loader IN ROLE analysts")
        verdicts = [_run_probe(name, steps, endpoint, prefix) for name, steps in PROBES.items()]
        verdicts += [_run_probe(f"role {name}", steps, roles[name], prefix) for name, steps in ROLE_PROBES.items()]
        verdicts += [_probe_open_batches(connection, roles["loader"], prefix), _probe_http(roles["reader"], prefix)]
        connection.execute_simple(f"DROP TABLE {TABLE_NAMES} CASCADE".replace("{p}", prefix))
        for role in roles.values():
            connection.execute_simple(f"DROP ROLE {role.user}")
    return verdicts


def _run_probe(name, steps, endpoint, prefix):
    verdict = Verdict("probe", name)
    with Connection(endpoint, TIMEOUT_SECONDS) as connection:
        for step in steps:
            verdict.add_check(_run_step(connection, Step(step) if isinstance(step, str) else step, prefix))
    return verdict


def _run_step(connection, step, prefix):
    """Returns a description of the failure, or None."""
    sql, error_text, started_at = step.sql.replace("{p}", prefix), "", time.monotonic()
    try:
        response = connection.execute_simple(sql, step.copy_data)
    except SqlError as error:
        response, error_text = Response(), f"{error} HINT: {error.hint or ''}"
    elapsed_seconds = time.monotonic() - started_at
    rows = ";".join("|".join("NULL" if value is None else value for value in row) for row in response.rows)
    for match, pattern, actual in [
        (re.match, step.error or "$", error_text),
        (re.search, step.notice, " ".join(response.notices)),
        (re.fullmatch, step.columns, " ".join(response.columns)),
        (re.fullmatch, step.rows, rows),
    ]:
        if pattern is not None and not match(pattern, actual):
            return f"{sql[:120]}: expected /{pattern}/ but got {actual[:300]!r}"
    if step.maximum_seconds and elapsed_seconds > step.maximum_seconds:
        return f"{sql[:120]}: took {elapsed_seconds:.2f} s; expected at most {step.maximum_seconds} s"
    return None


def _probe_open_batches(admin_connection, loader, prefix):
    """A batch fails if its table is altered, or its role is demoted, before COMMIT."""
    verdict = Verdict("probe", "open batches")
    with Connection(loader, TIMEOUT_SECONDS) as connection:
        for change, sqlstate in [
            ("ALTER TABLE {p}alarms ADD COLUMN note text", "40001"),
            ("ALTER ROLE {p}loader ACCESS read_only", "42501"),
        ]:
            verdict.add_check(
                _run_step(connection, Step("BEGIN; INSERT INTO {p}alarms (alarm_id) VALUES (9001)"), prefix)
            )
            verdict.add_check(_run_step(admin_connection, Step(change), prefix))
            verdict.add_check(_run_step(connection, Step("COMMIT", error=sqlstate), prefix))
    return verdict


def _probe_http(reader, prefix):
    verdict = Verdict("probe", "HTTP API")

    def check_request(expected_status, pattern, method, path, authorization=None, body=None):
        with contextlib.closing(open_http_connection(reader, TIMEOUT_SECONDS)) as connection:
            status, text = send_http_request(connection, method, path, authorization, body)
        is_expected = status == expected_status and re.search(pattern, text)
        verdict.add_check(
            not is_expected and f"{method} {path}: expected {expected_status} /{pattern}/ but got {status} {text[:200]}"
        )
        return text

    basic, sql_path = get_basic_authorization(reader), "/api/v1/sql"
    invalid = get_basic_authorization(dataclasses.replace(reader, password="invalid"))
    check_request(200, "", "GET", "/health/live")
    check_request(200, "", "GET", "/health/ready")
    check_request(401, "", "GET", "/metrics")
    check_request(200, "cohash_quorum_available 1", "GET", "/metrics", basic)
    check_request(404, "", "GET", "/api/v1/unknown", basic)
    check_request(405, "", "GET", sql_path, basic)
    check_request(401, "", "POST", sql_path, invalid, {"sql": "SELECT 1"})
    check_request(400, "42601", "POST", sql_path, basic, {"sql": "SELEC 1"})
    check_request(400, "", "POST", sql_path, basic, {"sql": "BEGIN; CREATE TEMP TABLE t (id integer)"})
    check_request(403, "42501", "POST", sql_path, basic, {"sql": f"DELETE FROM {prefix}alarms"})
    check_request(
        200, '"truncated": ?true', "POST", sql_path, basic, {"sql": f"SELECT * FROM {prefix}sites", "row_limit": 5}
    )
    bearer = "Bearer " + json.loads(check_request(200, "token", "POST", "/api/v1/login", basic, {}))["token"]
    check_request(200, '"answer": ?"exact"', "POST", sql_path, bearer, {"sql": f"SELECT count(*) FROM {prefix}sites"})
    check_request(200, "", "POST", "/api/v1/logout", bearer, {})
    check_request(401, "", "POST", sql_path, bearer, {"sql": "SELECT 1"})
    return verdict
