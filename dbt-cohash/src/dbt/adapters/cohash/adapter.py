"""The parts of the adapter that dbt does not take from macros."""

from collections.abc import Iterable

import agate
from dbt.adapters.base.impl import ConstraintSupport
from dbt.adapters.base.meta import available
from dbt.adapters.base.relation import BaseRelation
from dbt.adapters.cohash.connections import CohashConnectionManager
from dbt.adapters.contracts.relation import RelationConfig
from dbt.adapters.sql.impl import SQLAdapter
from dbt_common.contracts.constraints import ConstraintType


class CohashAdapter(SQLAdapter):
    ConnectionManager = CohashConnectionManager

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
        return "bigint" if all(value.as_tuple().exponent >= 0 and abs(value) < 2**63 for value in values) else "numeric"

    @classmethod
    def convert_integer_type(cls, agate_table: agate.Table, col_idx: int) -> str:
        return "bigint"

    def valid_incremental_strategies(self) -> list[str]:
        return ["append", "delete+insert", "merge"]

    @available
    def copy_rows(self, sql: str, table: agate.Table) -> None:
        """Sends the rows of `table` to the statement `sql`, a COPY FROM STDIN."""
        connection = self.connections.get_thread_connection()
        with self.connections.exception_handler(sql), connection.handle.cursor().copy(sql) as stream:
            for row in table.rows:
                stream.write_row(row.values())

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
