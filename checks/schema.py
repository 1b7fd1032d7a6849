"""The freight schema: shippers, their shipments and those shipments' parcels, and replicated lanes."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Table:
    columns: tuple
    key_columns: tuple
    definition: str
    distribution: str


# Parents precede their children. In all SQL text, {prefix} stands for the run's table name prefix.
TABLES = {
    "lanes": Table(
        ("lane_id", "region", "dispatch_count"),
        ("lane_id",),
        "lane_id integer, region text NOT NULL, dispatch_count bigint",
        "DISTRIBUTED REPLICATED",
    ),
    "shippers": Table(
        ("shipper_code", "industry", "credit"),
        ("shipper_code",),
        "shipper_code text, industry text, credit bigint",
        "DISTRIBUTED BY (shipper_code)",
    ),
    "shipments": Table(
        ("shipment_id", "shipper_code", "lane_id", "ship_date", "declared_value"),
        ("shipment_id",),
        "shipment_id bigint, shipper_code text REFERENCES {prefix}shippers (shipper_code) ON DELETE CASCADE, "
        "lane_id integer REFERENCES {prefix}lanes (lane_id), ship_date date, declared_value numeric(12,2)",
        "COLOCATE WITH {prefix}shippers (shipper_code)",
    ),
    "parcels": Table(
        ("shipment_id", "parcel_number", "handling", "weight_grams", "charge"),
        ("shipment_id", "parcel_number"),
        "shipment_id bigint REFERENCES {prefix}shipments (shipment_id) ON DELETE CASCADE, parcel_number smallint, "
        "handling text, weight_grams integer, charge numeric(10,2)",
        "COLOCATE WITH {prefix}shipments (shipment_id)",
    ),
}


def get_create_statement(name, prefix, for_sqlite=False):
    table = TABLES[name]
    statement = f"CREATE TABLE {prefix}{name} ({table.definition}, PRIMARY KEY ({', '.join(table.key_columns)})) "
    return (statement + ("WITHOUT ROWID" if for_sqlite else table.distribution)).format(prefix=prefix)


def get_conflict_clause(operation, prefix):
    """Returns the ON CONFLICT clause of a write, which Cohash and SQLite read alike."""
    name, action = operation["table"], operation["action"]
    table = TABLES[name]
    if action == "insert":
        return ""
    if action == "increment":
        column = table.columns[-1]
        assignments = [f"{column} = {prefix}{name}.{column} + excluded.{column}"]
    else:
        assignments = [f"{column} = excluded.{column}" for column in table.columns if column not in table.key_columns]
    return f" ON CONFLICT ({', '.join(table.key_columns)}) DO UPDATE SET {', '.join(assignments)}"


def get_search_statement(operation, prefix):
    """Returns the DELETE or UPDATE of an operation that has a predicate."""
    table = prefix + operation["table"]
    if operation["action"] == "delete":
        return f"DELETE FROM {table} WHERE {operation['predicate']}"
    return f"UPDATE {table} SET {operation['assignment']} WHERE {operation['predicate']}"


def format_literal(value):
    if value is None:
        return "NULL"
    return "'" + value.replace("'", "''") + "'" if isinstance(value, str) else str(value)
