"""Batches whose rows the server computes: INSERT ... SELECT, UPDATE, DELETE, MERGE, CREATE TABLE AS and ALTER TABLE.

An operation is {"action": "sql", "sql", "oracle_sql"}. Only these batches write the ledger's tables, and each starts
after the outcome of the previous one is known, so the rows that a statement reads follow from the commit order.
"""

import itertools
from random import Random

from batches import LANE_COUNT, create_write

TIERS = {"gold": 2, "silver": 5, "bronze": 10, "secret": 3, None: 1}
# It has enough invoices to be split.
HEAVY_ACCOUNT_ID = 1
MAXIMUM_AMOUNT = 5000
# Exceeds every initial key. A batch derives new keys by adding its own multiple of this.
KEY_STRIDE = 10**7


def create_statement(sql: str, oracle_sql: list[str] | None = None) -> dict:
    """`oracle_sql` has equivalent statements for SQLite, if that cannot run `sql`."""
    return {"action": "sql", "sql": " ".join(sql.split()), "oracle_sql": oracle_sql}


class LedgerGenerator:
    """The initial accounts and invoices are never deleted, so the tables keep about their size."""

    def __init__(self, random: Random, invoice_count: int) -> None:
        self._random = random
        self._invoice_count, self._account_count = invoice_count, invoice_count // 5
        self._key_offsets = itertools.count(KEY_STRIDE, KEY_STRIDE)
        self._pending_kinds = []

    def create_initial_operations(self) -> list[dict]:
        random = self._random
        tiers = random.choices(list(TIERS), list(TIERS.values()), k=self._account_count)
        accounts = [[account_id, tier, random.randrange(1000)] for account_id, tier in enumerate(tiers, 1)]
        invoices = [
            [invoice_id, self._choose_account(), random.randrange(LANE_COUNT), random.randint(1, MAXIMUM_AMOUNT)]
            for invoice_id in range(1, self._invoice_count + 1)
        ]
        return [
            create_write("insert", "accounts", accounts),
            create_write("insert", "invoices", invoices),
            create_write("insert", "postings", [[row[1], row[0], row[3]] for row in invoices[::4]]),
            create_write("insert", "statements", [row[1:] for row in invoices[::4]]),
        ]

    def create_batches(self) -> list[list[dict]]:
        """Returns one batch, or two concurrent ones that commute or conflict. Each kind occurs once per cycle."""
        kinds = [
            self._copy_invoices,
            self._copy_accounts,
            self._post_invoices,
            self._move_invoices,
            self._update_balances,
            self._delete_invoices,
            self._delete_accounts,
            self._correct_postings,
            self._merge_accounts,
            self._upsert_accounts,
            self._replace_statements,
            self._reload_postings,
            self._race_balances,
            self._race_postings,
            self._race_type_change,
            self._race_added_column,
        ]
        self._pending_kinds = self._pending_kinds or self._random.sample(kinds, len(kinds))
        return self._pending_kinds.pop()()

    def _choose_account(self) -> int | None:
        draw = self._random.random()
        if draw < 0.1:
            return HEAVY_ACCOUNT_ID if draw < 0.08 else None
        return self._random.randint(1, self._account_count)

    def _choose_filter(self, expression: str) -> str:
        """Returns a predicate that holds for 1/7 to 1/2 of the values of `expression`."""
        modulus = self._random.randint(2, 7)
        return f"{expression} % {modulus} = {self._random.randrange(modulus)}"

    def _copy_invoices(self) -> list[list[dict]]:
        """The rows stay in their partitions. The second statement reads those of the first."""
        offset = next(self._key_offsets)
        insert = f"""INSERT INTO {{prefix}}invoices SELECT invoice_id + {offset}, account_id, lane_id, amount
                     FROM {{prefix}}invoices WHERE invoice_id < {KEY_STRIDE} AND {self._choose_filter("invoice_id")}"""
        update = f"UPDATE {{prefix}}invoices SET amount = amount + 1 WHERE {self._choose_filter('lane_id')}"
        return [[create_statement(sql) for sql in [insert, update][: self._random.randint(1, 2)]]]

    def _copy_accounts(self) -> list[list[dict]]:
        """The rows belong in other partitions, and the children reference parents of the same batch."""
        offset = next(self._key_offsets)
        predicate = f"account_id <= {self._account_count} AND {self._choose_filter('account_id')}"
        predicate = f"({predicate} OR account_id = {HEAVY_ACCOUNT_ID})"  # Its copy is split, and later deleted.
        accounts = f"""INSERT INTO {{prefix}}accounts SELECT account_id + {offset}, tier, balance
                       FROM {{prefix}}accounts WHERE {predicate}"""
        invoices = f"""INSERT INTO {{prefix}}invoices
                       SELECT invoice_id + {offset}, account_id + {offset}, lane_id, amount
                       FROM {{prefix}}invoices WHERE invoice_id < {KEY_STRIDE} AND {predicate}"""
        return [[create_statement(accounts), create_statement(invoices)]]

    def _post_invoices(self) -> list[list[dict]]:
        """No primary key would reject the rows of a partition that ran twice."""
        sql = f"""INSERT INTO {{prefix}}postings SELECT account_id, invoice_id, amount FROM {{prefix}}invoices
                  WHERE {self._choose_filter("amount")}"""
        return [[create_statement(sql)]]

    def _move_invoices(self) -> list[list[dict]]:
        sql = f"""UPDATE {{prefix}}invoices SET account_id = 1 + (invoice_id * 7 + amount) % {self._account_count}
                  WHERE {self._choose_filter("amount")} AND lane_id < 15"""
        return [[create_statement(sql)]]

    def _update_balances(self) -> list[list[dict]]:
        """The join is on the hierarchy, or needs an exchange."""
        key = self._random.choice(["account_id", "amount"])
        sql = f"""UPDATE {{prefix}}accounts SET balance = (balance + total) % 100000
                  FROM (SELECT {key} AS id, sum(lane_id) AS total FROM {{prefix}}invoices GROUP BY {key}) totals
                  WHERE account_id = id AND {self._choose_filter("id")}"""
        return [[create_statement(sql)]]

    def _delete_invoices(self) -> list[list[dict]]:
        sql = f"""DELETE FROM {{prefix}}invoices WHERE invoice_id > {KEY_STRIDE} AND amount NOT IN
                    (SELECT balance FROM {{prefix}}accounts WHERE {self._choose_filter("account_id")})"""
        return [[create_statement(sql)]]

    def _delete_accounts(self) -> list[list[dict]]:
        predicate = f"account_id > {self._account_count} AND NOT {self._choose_filter('balance')}"
        return [[create_statement(f"DELETE FROM {{prefix}}accounts WHERE {predicate}")]]

    def _correct_postings(self) -> list[list[dict]]:
        update = f"UPDATE {{prefix}}postings SET account_id = account_id + 1 WHERE {self._choose_filter('amount')}"
        delete = f"DELETE FROM {{prefix}}postings WHERE {self._choose_filter('invoice_id')}"
        return [[create_statement(sql) for sql in self._random.sample([update, delete], 2)]]

    def _merge_accounts(self) -> list[list[dict]]:
        source = f"""SELECT account_id + {self._random.choice([0, self._account_count // 3])} AS id, count(*) AS total
                     FROM {{prefix}}invoices WHERE account_id > 0 AND {self._choose_filter("amount")} GROUP BY 1"""
        is_deleted = f"id > {self._account_count} AND total > 1"
        sql = f"""MERGE INTO {{prefix}}accounts USING ({source}) source ON account_id = id
                  WHEN MATCHED AND {is_deleted} THEN DELETE
                  WHEN MATCHED THEN UPDATE SET balance = balance + total
                  WHEN NOT MATCHED THEN INSERT VALUES (id, 'bronze', total)"""
        oracle_sql = [
            f"CREATE TABLE source AS SELECT *, id IN (SELECT account_id FROM accounts) AS is_matched FROM ({source})",
            "UPDATE accounts SET balance = balance + total FROM source WHERE account_id = id",
            f"DELETE FROM accounts WHERE account_id IN (SELECT id FROM source WHERE {is_deleted})",
            "INSERT INTO accounts SELECT id, 'bronze', total FROM source WHERE NOT is_matched",
            "DROP TABLE source",
        ]
        return [[create_statement(sql, oracle_sql)]]

    def _upsert_accounts(self) -> list[list[dict]]:
        action = self._random.choice(["NOTHING", "UPDATE SET balance = {prefix}accounts.balance + excluded.balance"])
        sql = f"""INSERT INTO {{prefix}}accounts SELECT amount, 'silver', count(*) FROM {{prefix}}invoices
                  WHERE {self._choose_filter("invoice_id")} GROUP BY amount ON CONFLICT (account_id) DO {action}"""
        return [[create_statement(sql)]]

    def _replace_statements(self) -> list[list[dict]]:
        query = f"""SELECT account_id, lane_id, CAST(sum(amount) AS bigint) AS total FROM {{prefix}}invoices
                    WHERE {self._choose_filter("invoice_id")} GROUP BY account_id, lane_id"""
        create = f"CREATE TABLE {{prefix}}statements AS {query}"
        distribution = self._random.choice(["DISTRIBUTED BY (account_id)", "DISTRIBUTED BY (total)", ""])
        return [
            [create_statement("DROP TABLE {prefix}statements"), create_statement(f"{create} {distribution}", [create])]
        ]

    def _reload_postings(self) -> list[list[dict]]:
        return [[create_statement("TRUNCATE {prefix}postings", ["DELETE FROM postings"]), *self._post_invoices()[0]]]

    def _race_balances(self) -> list[list[dict]]:
        return self._race_updates("accounts", "balance")

    def _race_postings(self) -> list[list[dict]]:
        return self._race_updates("postings", "amount")

    def _race_type_change(self) -> list[list[dict]]:
        """The change copies the table, and must not lose the rows of the other batch."""
        column_type = self._random.choice(["bigint", "numeric(18,0)"])
        sql = f"ALTER TABLE {{prefix}}postings ALTER COLUMN amount TYPE {column_type} USING amount + 1"
        return [[create_statement(sql, ["UPDATE postings SET amount = amount + 1"])], self._insert_posting()]

    def _race_added_column(self) -> list[list[dict]]:
        statements = [
            "ALTER TABLE {prefix}postings ADD COLUMN bonus bigint DEFAULT 2",
            "UPDATE {prefix}postings SET amount = amount + bonus",
            "ALTER TABLE {prefix}postings DROP COLUMN bonus",
        ]
        return [list(map(create_statement, statements)), self._insert_posting()]

    def _insert_posting(self) -> list[dict]:
        account_id, amount = self._random.randint(1, self._account_count), self._random.randint(1, MAXIMUM_AMOUNT)
        return [create_statement(f"INSERT INTO {{prefix}}postings VALUES ({account_id}, 0, {amount})")]

    def _race_updates(self, table: str, column: str) -> list[list[dict]]:
        update = f"UPDATE {{prefix}}{table} SET {column} = {column} + 1 WHERE "
        return [[create_statement(update + self._choose_filter("account_id"))] for _ in range(2)]
