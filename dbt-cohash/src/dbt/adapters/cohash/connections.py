"""The profile of a Cohash target, and its connections."""

from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any

import psycopg
from dbt.adapters.contracts.connection import AdapterResponse, Connection, ConnectionState, Credentials
from dbt.adapters.events.logging import AdapterLogger
from dbt.adapters.sql.connections import SQLConnectionManager
from dbt_common.exceptions import DbtDatabaseError
from psycopg.sql import SQL, Identifier

LOGGER = AdapterLogger("Cohash")

# A test must judge all rows, and the label columns would change the shape of a result.
SESSION_SETUP = """
SET cohash.answer_mode = exact;
SELECT set_config('cohash.deadline', current_setting('cohash.max_deadline'), false)"""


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


class LastResultCursor(psycopg.ClientCursor):
    """After several statements, has the result of the last one, as dbt expects. psycopg starts at the first."""

    def execute(self, *arguments: Any, **options: Any) -> "LastResultCursor":
        super().execute(*arguments, **options)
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
    session = psycopg.connect(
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
    session.execute(SESSION_SETUP)
    if credentials.role is not None:
        session.execute(SQL("SET ROLE {}").format(Identifier(credentials.role)))
    return session
