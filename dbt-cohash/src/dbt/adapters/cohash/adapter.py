"""The parts of the adapter that dbt does not take from macros."""

import threading
from collections.abc import Iterable
from graphlib import TopologicalSorter

import agate
import psycopg
from dbt.adapters.base.impl import ConstraintSupport
from dbt.adapters.base.meta import available
from dbt.adapters.base.relation import BaseRelation
from dbt.adapters.cohash.column import CohashColumn
from dbt.adapters.cohash.connections import CohashConnectionManager
from dbt.adapters.cohash.grants import Grant, list_grants, list_other_grantors, restore_grants
from dbt.adapters.cohash.seeds import convert_rows
from dbt.adapters.contracts.relation import RelationConfig, RelationType
from dbt.adapters.sql.impl import SQLAdapter
from dbt_common.contracts.constraints import ConstraintType
from dbt_common.exceptions import DbtRuntimeError


class CohashAdapter(SQLAdapter):
    Column = CohashColumn
    ConnectionManager = CohashConnectionManager

    # Two transactions that create one view again would conflict, so a model holds this until it ends.
    _view_lock = threading.Lock()
    _thread_state = threading.local()

    CONSTRAINT_SUPPORT = {
        ConstraintType.check: ConstraintSupport.NOT_SUPPORTED,
        ConstraintType.unique: ConstraintSupport.NOT_SUPPORTED,
        ConstraintType.not_null: ConstraintSupport.ENFORCED,
        ConstraintType.primary_key: ConstraintSupport.ENFORCED,
        ConstraintType.foreign_key: ConstraintSupport.ENFORCED,
    }

    @classmethod
    def date_function(cls) -> str:
        return "now()"

    @classmethod
    def quote(cls, identifier: str) -> str:
        return '"' + identifier.replace('"', '""') + '"'

    @classmethod
    def convert_number_type(cls, agate_table: agate.Table, col_idx: int) -> str:
        """Prices stay exact, which they would not in dbt's default type, float8."""
        values = agate_table.columns[col_idx].values_without_nulls()
        is_whole = all(value.is_finite() and value.as_tuple().exponent >= 0 and abs(value) < 2**63 for value in values)
        return "bigint" if is_whole else "numeric"

    @classmethod
    def convert_integer_type(cls, agate_table: agate.Table, col_idx: int) -> str:
        return "bigint"

    @classmethod
    def convert_datetime_type(cls, agate_table: agate.Table, col_idx: int) -> str:
        column = agate_table.columns[col_idx]
        has_offsets = {value.tzinfo is not None for value in column.values_without_nulls()}
        if len(has_offsets) > 1:
            raise DbtRuntimeError(
                f'column "{column.name}" has timestamps with and without an offset.'
                " Write an offset in each, or declare the column in column_types."
            )
        return "timestamp with time zone" if any(has_offsets) else "timestamp without time zone"

    def expand_column_types(self, goal: BaseRelation, current: BaseRelation) -> None:
        """Widens each string column of `current` to the type that it has in `goal`, which may have no length."""
        goal_columns = {column.name: column for column in self.get_columns_in_relation(goal)}
        for column in self.get_columns_in_relation(current):
            if column.name in goal_columns and column.can_expand_to(goal_columns[column.name]):
                self.alter_column_type(current, column.name, goal_columns[column.name].data_type)

    def valid_incremental_strategies(self) -> list[str]:
        return ["append", "delete+insert", "merge"]

    @available
    def has_transaction(self) -> bool:
        return self.connections.get_thread_connection().transaction_open

    @available
    def begin_transaction(self) -> None:
        """dbt itself begins the transaction of a model only with its first hook or its main statement."""
        if not self.has_transaction():
            self.connections.begin()

    @available
    def lock_views(self) -> None:
        if not getattr(self._thread_state, "has_view_lock", False):
            self._view_lock.acquire()
            self._thread_state.has_view_lock = True

    def release_connection(self) -> None:
        try:
            super().release_connection()
        finally:
            if getattr(self._thread_state, "has_view_lock", False):
                self._thread_state.has_view_lock = False
                self._view_lock.release()

    @available
    def try_statement(self, sql: str) -> str | None:
        """Runs `sql` in the open transaction. If a name or type in it is invalid, undoes it and returns the error."""
        session = self.connections.get_thread_connection().handle
        with self.connections.exception_handler(sql):
            try:
                with session.transaction():
                    session.execute(sql)
            except psycopg.ProgrammingError as error:
                return str(error)
        return None

    @available
    def list_dependent_views(self, relation: BaseRelation) -> list[BaseRelation]:
        """Returns the views that read `relation` at any depth, each after the views that it reads."""
        sources_by_view: dict[tuple[str | None, ...], set[tuple[str | None, ...]]] = {}
        for _, schema, name, view_schema, view_name in self.execute_macro("cohash__list_view_dependencies"):
            sources_by_view.setdefault((view_schema, view_name), set()).add((schema, name))
        dependents: list[tuple[str | None, ...]] = [(relation.schema, relation.identifier)]
        for view in TopologicalSorter(sources_by_view).static_order():
            if not sources_by_view.get(view, set()).isdisjoint(dependents):
                dependents.append(view)
        return [
            self.Relation.create(relation.database, schema, name, RelationType.View) for schema, name in dependents[1:]
        ]

    @available
    def list_grants(self, view: BaseRelation) -> set[Grant]:
        with self.connections.exception_handler(f"the grants on {view}"):
            return list_grants(self.connections.get_thread_connection().handle, str(view.schema), str(view.identifier))

    @available
    def list_other_grantors(self, view: BaseRelation) -> list[str]:
        session = self.connections.get_thread_connection().handle
        with self.connections.exception_handler(f"the grants on {view}"):
            return list_other_grantors(session, str(view.schema), str(view.identifier))

    @available
    def restore_grants(self, view: BaseRelation, grants: set[Grant]) -> None:
        session = self.connections.get_thread_connection().handle
        with self.connections.exception_handler(f"the grants on {view}"):
            restore_grants(session, str(view.schema), str(view.identifier), grants)

    @available
    def copy_rows(self, sql: str, table: agate.Table, columns: list[CohashColumn], delimiter: str) -> None:
        """Sends the seed `table`, whose file has `delimiter`, to `sql`, a COPY FROM STDIN into `columns`."""
        rows = convert_rows(table, columns, delimiter)
        connection = self.connections.get_thread_connection()
        with self.connections.exception_handler(sql), connection.handle.cursor().copy(sql) as stream:
            for row in rows:
                stream.write_row(row)

    def _relations_cache_for_schemas(
        self, relation_configs: Iterable[RelationConfig], cache_schemas: set[BaseRelation] | None = None
    ) -> None:
        """Also links each view to what it reads, so that the cache follows DROP ... CASCADE."""
        super()._relations_cache_for_schemas(relation_configs, cache_schemas)
        for database, schema, name, view_schema, view_name in self.execute_macro("cohash__list_view_dependencies"):
            if (database, view_schema) in self.cache:
                self.cache.add_link(
                    self.Relation.create(database, schema, name), self.Relation.create(database, view_schema, view_name)
                )
