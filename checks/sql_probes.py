"""Documented SQL behavior that needs no fault. Each probe is a list of statements for one new session."""

from dataclasses import dataclass

LABEL = (
    "_answer _status _groups_possibly_missing _partitions_included _partitions_total _load_version _percent_included"
)
EXACT = "SET cohash.answer_mode = exact"


@dataclass(frozen=True)
class Step:
    """A statement that succeeds unless `error` is set. `error`, `notice`, `columns` and `rows` are regular expressions.

    `error` is matched against "SQLSTATE: message HINT: hint"; `rows` against values joined by "|" and rows by ";".
    """

    sql: str
    error: str | None = None
    notice: str | None = None
    columns: str | None = None
    rows: str | None = None
    copy_data: str = ""
    maximum_seconds: float | None = None


TABLE_NAMES = "{p}readings, {p}sensors, {p}alarms, {p}rooms, {p}sites, {p}models, {p}values"

# {p} is the table name prefix. Four levels, a composite root key, and two children of one table.
SETUP = [
    "CREATE TABLE {p}models (model_id integer PRIMARY KEY, maker text) DISTRIBUTED REPLICATED",
    "CREATE TABLE {p}sites (country text, site_id integer, area integer NOT NULL, PRIMARY KEY (country, site_id)) "
    "DISTRIBUTED BY (country, site_id)",
    "CREATE TABLE {p}rooms (room_id integer PRIMARY KEY, site_id integer, country text) "
    "COLOCATE WITH {p}sites (country, site_id) ON DELETE CASCADE",
    "CREATE TABLE {p}alarms (alarm_id integer PRIMARY KEY, room_id integer) "
    "COLOCATE WITH {p}rooms (room_id) ON DELETE CASCADE",
    "CREATE TABLE {p}sensors (sensor_id integer PRIMARY KEY, room_id integer, model_id integer REFERENCES {p}models) "
    "COLOCATE WITH {p}rooms (room_id) ON DELETE CASCADE",
    "CREATE TABLE {p}readings (sensor_id integer, day date, level integer, PRIMARY KEY (sensor_id, day)) "
    "COLOCATE WITH {p}sensors (sensor_id) ON DELETE CASCADE",
    """CREATE TABLE {p}values (id smallint PRIMARY KEY, a boolean, b integer, c bigint, d numeric(30,4), e real,
         f double precision, g text, h varchar(3), i char(3), j date, k timestamp, l timestamptz)""",
    "INSERT INTO {p}models SELECT n, 'maker ' || n FROM generate_series(0, 49) n",
    "INSERT INTO {p}sites SELECT 'c' || n % 3, n, 10 FROM generate_series(1, 2000) n",
    "INSERT INTO {p}rooms SELECT n, n, 'c' || n % 3 FROM generate_series(1, 2000) n",
    "INSERT INTO {p}alarms SELECT n, n FROM generate_series(1, 100) n",
    "INSERT INTO {p}sensors SELECT n, n, n % 50 FROM generate_series(1, 2000) n",
    "INSERT INTO {p}readings SELECT n, DATE '2031-01-01', 2 FROM generate_series(1, 2000) n",
]

_LARGE_JOIN = "SELECT count(*) FROM {p}sensors s0 " + " ".join(
    f"JOIN {{p}}sensors s{n} ON s{n}.sensor_id = s{n - 1}.sensor_id" for n in range(1, 180)
)

PROBES = {
    "answer shape": [
        Step("SELECT 1 AS one", columns="one"),
        Step("SELECT count(*) AS n FROM pg_catalog.pg_class", columns="n"),
        Step("SELECT max(day) AS d, bool_and(level > 0) AS b FROM {p}readings", columns=f"d b d_low d_high {LABEL}"),
        Step("SELECT count(*) AS n, 1 AS n_low FROM {p}sites", columns=rf"n n_low n_low_?\d n_high {LABEL}"),
        Step("SELECT site_id FROM {p}sites WHERE area < 0", rows="", notice="exact answer"),
        "SET cohash.sample_percent = 10",
        Step(
            "SELECT site_id FROM {p}sites WHERE area + site_id = 5",
            rows=r"NULL\|approximate\|possibly_missing\|t\|.*",
            notice="sampled",
        ),
        "SET client_min_messages = warning",
        Step("SELECT count(*) FROM {p}sites", rows=r".*\|approximate\|.*", notice="^$"),
    ],
    "answer modes": [
        "SET cohash.answer_mode = explicit",
        Step("SELECT count(*) AS n FROM {p}sites", columns="n", rows="2000", notice="exact answer"),
        "SET cohash.sample_percent = 10",
        Step("SELECT cohash_low(count(*)), cohash_answer() FROM {p}sites", rows=r"\d+\|approximate"),
        Step("SELECT count(*) FROM {p}sites", error="53000|$", notice="^$|^exact answer"),
        EXACT,
        Step("SELECT count(*) FROM {p}sites", error="53000|$", notice="^$|^exact answer"),
    ],
    "missing groups": [
        "SET cohash.sample_percent = 1; SET cohash.max_missing_groups = 50",
        Step("SELECT model_id, count(*) FROM {p}sensors GROUP BY 1", rows=r"(\d+\|[^;]*;?){50}"),
        "SET cohash.max_missing_groups = 0",
        Step(
            "SELECT model_id, count(*) FROM {p}sensors GROUP BY 1",
            rows=r"(\d+\|[^;]*\|(present|uncertain)\|t\|[^;]*;?)+",
        ),
    ],
    "no unlabeled copy": [
        "SET cohash.sample_percent = 10",
        Step(
            "COPY (SELECT count(*) FROM {p}sites WHERE site_id % 2 = 0) TO STDOUT", rows=r"(1000\n|.*approximate.*\n)"
        ),
        "CREATE TEMP TABLE copied AS SELECT site_id FROM {p}sites",
        "INSERT INTO {p}values (id, c) SELECT 99, count(*) FROM {p}sites WHERE site_id % 2 = 0",
        "RESET cohash.sample_percent; " + EXACT,
        Step("SELECT (SELECT count(*) FROM copied), c FROM {p}values WHERE id = 99", rows=r"2000\|1000"),
    ],
    "settings": [
        Step("SHOW cohash.deadline", rows="3s"),
        Step("SHOW cohash.answer_mode", rows="best_effort"),
        "SET cohash.deadline = '1h'",
        Step("SET cohash.deadline = '61min'", error="22023"),
        Step("SET cohash.sample_percent = 0", error="22023"),
        Step("SET cohash.sample_percent = 101", error="22023"),
        Step("SET LOCAL cohash.batch_id = 'outside'", error="25P01"),
        "SET cohash.deadline = '1ms'",
        "INSERT INTO {p}models VALUES (100, 'loads have no deadline')",
        "DELETE FROM {p}models WHERE model_id = 100",
    ],
    "planning deadline": [
        "SET cohash.deadline = '200ms'",
        Step(_LARGE_JOIN, error="53000|54000|57014|^$", maximum_seconds=0.7),
    ],
    "types": [
        EXACT,
        Step(
            "COPY {p}values FROM STDIN (FORMAT csv)",
            copy_data="1,t,-2147483648,9223372036854775807,12345678901234567890123456.0001,1.5,1e-300,"
            '"é,x",ab,ab,2031-02-28,2031-01-01 01:02:03.000004,2031-01-01 02:00+02\n',
        ),
        Step(
            "SELECT * FROM {p}values WHERE id = 1",
            rows=r"1\|t\|-2147483648\|9223372036854775807\|12345678901234567890123456.0001\|1.5\|1e-300\|"
            r"é,x\|ab\|ab \|2031-02-28\|2031-01-01 01:02:03.000004\|2031-01-01 00:00:00\+00",
        ),
        Step("SELECT x FROM (VALUES ('é'), ('a'), ('😀'), ('B'), ('ｚ')) t (x) ORDER BY x", rows="B;a;é;ｚ;😀"),
        Step("SELECT DATE '01/02/2024'", error="22007"),
    ],
    "bad rows": [
        EXACT,
        Step(
            "COPY {p}sites FROM STDIN (FORMAT csv)", copy_data="x,1,1\nx,2,1O\n", error="22P02.*sites.*line 2.*area.*1O"
        ),
        Step("COPY {p}sites FROM STDIN (FORMAT csv)", copy_data="x,1,1\nx,2,\n", error="23502.*sites.*line 2.*area"),
        Step(
            "COPY {p}sites FROM STDIN (FORMAT csv)",
            copy_data="x,1,1\nc1,1,1\n",
            error="23505.*sites.*line 2.*site_id.*c1",
        ),
        Step(
            "COPY {p}rooms FROM STDIN (FORMAT csv)",
            copy_data="9001,1,c1\n9002,77,x\n",
            error="23503.*rooms.*line 2.*site_id.*77",
        ),
        Step(
            "COPY {p}sensors FROM STDIN (FORMAT csv)",
            copy_data="9001,1,777\n",
            error="23503.*sensors.*line 1.*model_id.*777",
        ),
        Step("COPY {p}models FROM STDIN (FORMAT csv)", copy_data="9001," + "x" * 1_048_577 + "\n", error="54000"),
        Step("SELECT (SELECT count(*) FROM {p}sites), (SELECT count(*) FROM {p}rooms)", rows=r"2000\|2000"),
    ],
    "transactions": [
        EXACT,
        "BEGIN; INSERT INTO {p}models VALUES (101, 'new')",
        Step("SELECT count(*) FROM {p}models WHERE model_id = 101", rows="1"),
        "INSERT INTO {p}sensors VALUES (9001, 1, 101)",
        Step("DELETE FROM {p}models WHERE model_id = 101; COMMIT", error="23503"),
        "ROLLBACK",
        "BEGIN; SET LOCAL cohash.check_only = on; INSERT INTO {p}models VALUES (101, 'new'); COMMIT",
        Step("SELECT count(*) FROM {p}models WHERE model_id = 101", rows="0"),
        Step("BEGIN ISOLATION LEVEL SERIALIZABLE", error="0A000"),
    ],
    "upserts, deletes": [
        EXACT,
        "INSERT INTO {p}sites VALUES ('c1', 1, 99) ON CONFLICT (country, site_id) DO UPDATE SET area = excluded.area",
        Step("COPY {p}sites FROM STDIN (FORMAT csv, ON_CONFLICT nothing)", copy_data="c1,1,5\n"),
        Step(
            "SELECT sum(area * level) FROM {p}sites JOIN {p}rooms USING (country, site_id) "
            "JOIN {p}alarms USING (room_id) JOIN {p}sensors USING (room_id) JOIN {p}readings USING (sensor_id)",
            rows="2178",
        ),
        Step("COPY {p}rooms FROM STDIN (FORMAT csv, ON_CONFLICT update)", copy_data="1,2,c2\n"),
        Step("SELECT count(*) FROM {p}rooms JOIN {p}alarms USING (room_id) WHERE site_id = 2", rows="2"),
        Step("COPY {p}rooms FROM STDIN (FORMAT csv, ON_CONFLICT update)", copy_data="1,1,c1\n"),
        Step("COPY {p}sites FROM STDIN (FORMAT csv, ON_CONFLICT update)", copy_data="c1,1,5\nc1,1,6\n", error="21000"),
        Step("DELETE FROM {p}models WHERE model_id = 1", error="23503"),
        "DELETE FROM {p}sites WHERE site_id = 1",
        Step("SELECT (SELECT count(*) FROM {p}readings), (SELECT count(*) FROM {p}alarms)", rows=r"1999\|99"),
        "ALTER TABLE {p}readings ADD COLUMN note text",
        Step("SELECT count(*), count(note) FROM {p}readings", rows=r"1999\|0"),
    ],
    "unsupported SQL": [
        Step(sql, error="0A000.*HINT: .")
        for sql in [
            "UPDATE {p}sites SET site_id = 1",
            "TRUNCATE {p}sites",
            "SELECT clock_timestamp()",
            "CREATE TABLE {p}other (id integer PRIMARY KEY, n integer UNIQUE)",
        ]
    ],
    "limits": [
        Step(sql, error="54000")
        for sql in [
            "SELECT " + "abs(" * 201 + "1" + ")" * 201,
            "SELECT " + ", ".join(["1"] * 1601),
            "SELECT 1 WHERE 1 IN (" + ", ".join(["1"] * 250_001) + ")",
            "SELECT count(*) FROM generate_series(1, 100001)",
            "SELECT count(*) FROM {p}sites GROUP BY CUBE (" + ", ".join(f"area + {n}" for n in range(13)) + ")",
            "SELECT repeat('x', 1048577)",
            "CREATE TEMP TABLE large AS SELECT a FROM generate_series(1, 50001) a, generate_series(1, 2) b",
        ]
    ],
}

# Each runs as the role {p}reader or {p}loader.
ROLE_PROBES = {
    "reader": [
        Step("SELECT count(*) FROM {p}sites"),
        "CREATE TEMP TABLE own (id integer); INSERT INTO own VALUES (1)",
        Step("SHOW cohash.answer_mode", rows="explicit"),
        Step("SELECT count(*) FROM cohash.queries WHERE user_name <> '{p}reader' AND query IS NOT NULL", rows="0"),
        Step("INSERT INTO {p}models VALUES (102, 'denied')", error="42501"),
        Step("DELETE FROM {p}alarms", error="42501"),
        Step("ALTER ROLE {p}reader ACCESS admin", error="42501"),
        Step("ALTER ROLE {p}loader PASSWORD 'another password'", error="42501"),
    ],
    "loader": [
        "INSERT INTO {p}models VALUES (102, 'allowed')",
        Step("DROP TABLE {p}alarms", error="42501"),
        Step("CREATE ROLE {p}other", error="42501"),
    ],
}
