"""The profile of a Cohash target, and its connections."""

from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any, cast

import psycopg
from dbt.adapters.contracts.connection import AdapterResponse, Connection, ConnectionState, Credentials
from dbt.adapters.events.logging import AdapterLogger
from dbt.adapters.sql.connections import SQLConnectionManager
from dbt_common.exceptions import DbtDatabaseError
from psycopg.pq import TransactionStatus
from psycopg.sql import SQL, Identifier

LOGGER = AdapterLogger("Cohash")

# A test must judge all rows, and the label columns would change the shape of a result.
SETUP_TEMPLATE = SQL(
    "SET {scope} cohash.answer_mode = exact; "
    "SELECT set_config('cohash.deadline', current_setting('cohash.max_deadline'), {is_local}); "
)


@dataclass
class CohashCredentials(Credentials):
    database: str = "cohash"
    schema: str = "public"
    host: str = "localhost"
    port: int | str = 5433
    user: str | None = None
    password: str | None = None
    role: str | None = None
    sslmode: str | None = None
    sslrootcert: str | None = None
    connect_timeout: int = 10
    retries: int = 3

    _ALIASES = {"dbname": "database", "pass": "password"}

    @property
    def type(self) -> str:
        return "cohash"

    @property
    def unique_field(self) -> str:
        return self.host

    def _connection_keys(self) -> tuple[str, ...]:
        return ("host", "port", "user", "role", "database", "schema", "sslmode")


class CohashConnection(psycopg.Connection[Any]):
    # Precedes each transaction behind a pooler, where a session's settings would pass to other clients.
    transaction_setup = ""


class LastResultCursor(psycopg.ClientCursor):
    """After several statements, has the result of the last one, as dbt expects. psycopg starts at the first."""

    def execute(self, query: Any, params: Any = None, **options: Any) -> "LastResultCursor":
        setup = cast(CohashConnection, self.connection).transaction_setup
        if setup and self.connection.info.transaction_status == TransactionStatus.IDLE:
            query, params = setup + self.mogrify(query, params), None
        super().execute(query, params, **options)
        self.response = self.create_response()
        while self.nextset():
            # The row count of delete+insert precedes the drop of its staging table.
            if self.statusmessage != "DROP TABLE":
                self.response = self.create_response()
        return self

    def create_response(self) -> AdapterResponse:
        tag = self.statusmessage or ""
        return AdapterResponse(_message=tag, code=tag.rstrip("0123456789 "), rows_affected=self.rowcount)


class CohashConnectionManager(SQLConnectionManager):
    TYPE = "cohash"

    @classmethod
    def open(cls, connection: Connection) -> Connection:
        if connection.state == ConnectionState.OPEN:
            return connection
        return cls.retry_connection(
            connection,
            connect=lambda: open_session(connection.credentials),
            logger=LOGGER,
            retryable_exceptions=[psycopg.OperationalError],
            retry_limit=connection.credentials.retries,
        )

    @contextmanager
    def exception_handler(self, sql: str) -> Iterator[None]:
        try:
            yield
        except psycopg.Error as error:
            self.rollback_if_open()
            raise DbtDatabaseError(str(error)) from error

    def cancel(self, connection: Connection) -> None:
        connection.handle.cancel_safe()

    @classmethod
    def get_response(cls, cursor: LastResultCursor) -> AdapterResponse:
        return cursor.response

    @classmethod
    def data_type_code_to_name(cls, type_code: int | str) -> str:
        return psycopg.postgres.types[type_code].regtype


def open_session(credentials: CohashCredentials) -> psycopg.Connection:
    """Opens a connection in autocommit mode, because dbt sends BEGIN and COMMIT itself."""
    session = CohashConnection.connect(
        host=credentials.host,
        port=credentials.port,
        dbname=credentials.database,
        user=credentials.user,
        password=credentials.password,
        sslmode=credentials.sslmode,
        sslrootcert=credentials.sslrootcert,
        connect_timeout=credentials.connect_timeout,
        application_name="dbt",
        autocommit=True,
        cursor_factory=LastResultCursor,
    )
    # A pooler gives its client a process id of its own.
    is_pooled = session.execute("SELECT pg_backend_pid()").fetchone() != (session.info.backend_pid,)
    scope = SQL("LOCAL" if is_pooled else "SESSION")
    setup = SETUP_TEMPLATE.format(scope=scope, is_local=is_pooled)
    if credentials.role is not None:
        setup += SQL("SET {} ROLE {}; ").format(scope, Identifier(credentials.role))
    if is_pooled:
        session.transaction_setup = setup.as_string(session)
    else:
        session.execute(setup)
    return session
