"""The freight schema: shippers, their shipments and those shipments' parcels, replicated lanes, and a ledger."""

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
    "accounts": Table(
        ("account_id", "tier", "balance"),
        ("account_id",),
        "account_id bigint, tier text, balance bigint",
        "DISTRIBUTED BY (account_id)",
    ),
    "invoices": Table(
        ("invoice_id", "account_id", "lane_id", "amount"),
        ("invoice_id",),
        "invoice_id bigint, account_id bigint REFERENCES {prefix}accounts (account_id) ON DELETE CASCADE, "
        "lane_id integer, amount bigint",
        "COLOCATE WITH {prefix}accounts (account_id)",
    ),
    "postings": Table(
        ("account_id", "invoice_id", "amount"),
        (),
        "account_id bigint, invoice_id bigint, amount bigint",
        "DISTRIBUTED BY (account_id)",
    ),
    "statements": Table(
        ("account_id", "lane_id", "total"),
        (),
        "account_id bigint, lane_id integer, total bigint",
        "DISTRIBUTED BY (account_id)",
    ),
}

# Columns are added to these. After the initial batch, none writes them with COPY, which must supply every column.
ALTERED_TABLES = ("lanes", "shippers")

# These are in the schema `{prefix}private`. The reader role can read them, but not their tables.
VIEWS = {
    "invoice_amounts": "SELECT lane_id, amount FROM {prefix}invoices",
    "visible_invoices": "SELECT tier, lane_id, amount FROM {prefix}invoices JOIN {prefix}accounts USING (account_id) "
    "WHERE tier <> 'secret'",
}


def get_reader_role(prefix: str) -> str:
    return f"{prefix}reader"


def get_view_statements(prefix: str, password: str) -> list[str]:
    """Returns the statements that create the views, and the reader role with its privileges."""
    role, schema = get_reader_role(prefix), f"{prefix}private"
    return [
        f"CREATE ROLE {role} PASSWORD '{password}' IN ROLE analysts",
        f"GRANT SELECT ON {', '.join(prefix + name for name in TABLES)} TO {role}",
        # The tables of an upgraded cluster are granted to PUBLIC.
        f"REVOKE SELECT ON {prefix}accounts, {prefix}invoices FROM PUBLIC, {role}",
        f"CREATE SCHEMA {schema}",
        *(f"CREATE VIEW {schema}.{name} AS {query.format(prefix=prefix)}" for name, query in VIEWS.items()),
        f"GRANT USAGE ON SCHEMA {schema} TO {role}",
        f"GRANT SELECT ON ALL TABLES IN SCHEMA {schema} TO {role}",
    ]


def get_create_statement(name, prefix, for_sqlite=False):
    table = TABLES[name]
    primary_key = f", PRIMARY KEY ({', '.join(table.key_columns)})" if table.key_columns else ""
    storage = ("WITHOUT ROWID" if primary_key else "") if for_sqlite else table.distribution
    return f"CREATE TABLE {prefix}{name} ({table.definition}{primary_key}) {storage}".format(prefix=prefix)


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
