"""Query templates. Cohash and SQLite run the same text, except for `_SQLITE_REPLACEMENTS`."""

import re
from collections.abc import Callable
from dataclasses import dataclass

from batches import DAY_COUNT, LANE_COUNT, get_date, get_shipper_code
from schema import TABLES, format_literal

# Holds for every shipper, after up to 216,000 comparisons, so that the nodes run out of time. The oracle omits it.
_SLOW_PREDICATE = """NOT EXISTS (SELECT 1 FROM {prefix}lanes x, {prefix}lanes y, {prefix}lanes z
                                 WHERE z.lane_id < $3 AND (x.lane_id + y.lane_id + z.lane_id) % credit < 0)"""
_MEDIAN_WEIGHT = "percentile_disc(0.5) WITHIN GROUP (ORDER BY weight_grams)"
_SQLITE_REPLACEMENTS = {_SLOW_PREDICATE: "TRUE", _MEDIAN_WEIGHT: "median_low(json_group_array(weight_grams))"}


@dataclass(frozen=True)
class Template:
    """A query whose first `key_count` columns identify a row. Its other columns are aggregates, and never negative.

    `selection` is the HAVING clause; without it and `limit`, the query returns the true value of every group.
    `has_proven_groups` is false if a row's existence depends on an estimate even without them.
    The reader role runs a query with `is_restricted`. Over a view that `hides_rows`, its answer must be exact.
    `can_pin_version` is false if batches replace one of its tables, or a grant postdates the first versions.
    """

    sql: str
    key_count: int
    create_parameters: Callable
    selection: str = ""
    order: str = ""
    limit: int | None = None
    has_proven_groups: bool = True
    is_restricted: bool = False
    hides_rows: bool = False
    can_pin_version: bool = True

    def get_sql(self, prefix, select_rows=True, for_sqlite=False):
        sort_keys = [self.order] if self.order else []
        sort_keys += [f"{position} NULLS FIRST" for position in range(1, self.key_count + 1)]
        sql = self.sql
        if for_sqlite:
            for text, replacement in _SQLITE_REPLACEMENTS.items():
                sql = sql.replace(text, replacement)
        clauses = [
            sql.format(prefix=prefix, schema="" if for_sqlite else f"{prefix}private."),
            self.selection if select_rows else "",
            f"ORDER BY {', '.join(sort_keys)}" if sort_keys else "",
            f"LIMIT {self.limit}" if self.limit and select_rows else "",
        ]
        return " ".join(" ".join(clauses).split())

    def is_slow(self):
        return _SLOW_PREDICATE in self.sql

    def selects_on_estimates(self):
        return bool(self.selection or self.limit or not self.has_proven_groups)


def bind_parameters(sql, parameters):
    return re.sub(r"\$(\d)", lambda match: format_literal(parameters[int(match[1]) - 1]), sql)


def _create_dates(random, maximum_day_count=180):
    day_count = random.randint(maximum_day_count // 6, maximum_day_count)
    first_day = random.randrange(DAY_COUNT - day_count)
    return [get_date(first_day), get_date(first_day + day_count)]


def _create_weight(random):
    return [random.randint(1, 3000)]


def _create_lane_limit(random):
    return [random.randint(10, LANE_COUNT)]


def _create_shipper_range(random):
    first_index = random.choice([0, random.randrange(300)])
    return [get_shipper_code(first_index), get_shipper_code(first_index + 30)]


def _create_census_range(random):
    first_index = random.randrange(2, 100)  # The first two shippers are split, and so are in every partition.
    return [get_shipper_code(first_index), get_shipper_code(first_index + 1500), LANE_COUNT]


_PARCELS = "{prefix}shipments s JOIN {prefix}parcels p ON p.shipment_id = s.shipment_id"
_IN_PERIOD = "s.ship_date BETWEEN $1 AND $2"

TEMPLATES = {
    "parcel_totals": Template(
        "SELECT count(*) AS parcel_count, sum(charge) AS revenue FROM {prefix}parcels WHERE weight_grams >= $1",
        0,
        _create_weight,
    ),
    "region_revenue": Template(
        f"""SELECT region, sum(charge) AS revenue, count(DISTINCT s.shipment_id) AS shipment_count,
              max(dispatch_count) AS most_dispatches
            FROM {_PARCELS} JOIN {{prefix}}lanes l ON l.lane_id = s.lane_id WHERE {_IN_PERIOD} GROUP BY region""",
        1,
        _create_dates,
    ),
    "industry_weight": Template(
        f"""SELECT industry, avg(weight_grams) AS mean_weight, count(*) AS parcel_count
            FROM {_PARCELS} LEFT JOIN {{prefix}}shippers c ON c.shipper_code = s.shipper_code
            WHERE {_IN_PERIOD} GROUP BY industry""",
        1,
        _create_dates,
    ),
    "industry_credit": Template(
        """SELECT industry, count(*) AS shipper_count, sum(credit) AS total_credit
           FROM {prefix}shippers WHERE credit >= $1 GROUP BY industry""",
        1,
        lambda random: [random.randint(1, 300)],
    ),
    "heavy_tailed_value": Template(
        f"""SELECT sum(declared_value) AS total_value, max(declared_value) AS largest_value, max(ship_date) AS last_date
            FROM {{prefix}}shipments s WHERE {_IN_PERIOD}""",
        0,
        _create_dates,
    ),
    "expensive_lanes": Template(
        f"SELECT lane_id, avg(charge) AS mean_charge FROM {_PARCELS} WHERE {_IN_PERIOD} GROUP BY lane_id",
        1,
        lambda random: [*_create_dates(random), round(random.uniform(9.2, 10), 7)],
        selection="HAVING avg(charge) > $3",
    ),
    "top_lanes": Template(
        f"SELECT lane_id, sum(weight_grams) AS weight FROM {_PARCELS} WHERE {_IN_PERIOD} GROUP BY lane_id",
        1,
        _create_dates,
        order="weight DESC",
        limit=8,
    ),
    "top_shippers": Template(
        f"SELECT shipper_code, sum(weight_grams) AS weight FROM {_PARCELS} WHERE {_IN_PERIOD} GROUP BY shipper_code",
        1,
        lambda random: _create_dates(random, 60),
        order="weight DESC",
        limit=10,
    ),
    "shipper_totals": Template(
        f"""SELECT shipper_code, count(*) AS parcel_count, sum(weight_grams) AS weight
            FROM {_PARCELS} WHERE shipper_code BETWEEN $1 AND $2 GROUP BY shipper_code""",
        1,
        _create_shipper_range,
    ),
    # Each group is one row in one bucket, so the share of the groups that are seen measures the included data.
    "shipper_census": Template(
        f"""SELECT shipper_code, sum(credit) AS total_credit FROM {{prefix}}shippers
            WHERE shipper_code BETWEEN $1 AND $2 AND {_SLOW_PREDICATE} GROUP BY shipper_code""",
        1,
        _create_census_range,
    ),
    "slow_credit": Template(
        f"""SELECT industry, count(*) AS shipper_count, avg(credit) AS mean_credit FROM {{prefix}}shippers
            WHERE credit BETWEEN $1 AND $2 AND {_SLOW_PREDICATE} GROUP BY industry""",
        1,
        lambda random: [random.randint(1, 100), random.randint(900, 2000), random.randint(1, LANE_COUNT)],
    ),
    "rare_count": Template(
        """SELECT count(*) AS parcel_count, coalesce(sum(weight_grams), 0) AS weight
           FROM {prefix}parcels WHERE handling = 'radioactive' AND weight_grams >= $1""",
        0,
        _create_weight,
    ),
    "lane_outer_join": Template(
        f"""SELECT l.lane_id, count(shipment_id) AS shipment_count
            FROM {{prefix}}lanes l LEFT JOIN {{prefix}}shipments s ON s.lane_id = l.lane_id AND {_IN_PERIOD}
            WHERE l.lane_id >= 45 GROUP BY l.lane_id""",
        1,
        lambda random: _create_dates(random, 12),
    ),
    "active_shippers": Template(
        f"""SELECT industry, count(*) AS shipper_count FROM {{prefix}}shippers c
            WHERE EXISTS (SELECT 1 FROM {{prefix}}shipments s WHERE s.shipper_code = c.shipper_code AND {_IN_PERIOD})
            GROUP BY industry""",
        1,
        _create_dates,
    ),
    "above_average_parcels": Template(
        """SELECT handling, count(*) AS parcel_count FROM {prefix}parcels
           WHERE weight_grams > (SELECT avg(weight_grams) FROM {prefix}parcels WHERE weight_grams >= $1)
           GROUP BY handling""",
        1,
        _create_weight,
        has_proven_groups=False,
    ),
    "frequent_shippers": Template(
        f"""SELECT count(*) AS shipper_count, sum(shipment_count) AS total_shipments
            FROM (SELECT shipper_code, count(*) AS shipment_count FROM {{prefix}}shipments s
                  WHERE {_IN_PERIOD} GROUP BY shipper_code) totals WHERE shipment_count >= 2""",
        0,
        _create_dates,
    ),
    "same_day_pairs": Template(
        f"""SELECT count(*) AS pair_count FROM {{prefix}}shipments s JOIN {{prefix}}shipments t
              ON t.shipper_code = s.shipper_code AND t.ship_date = s.ship_date AND t.shipment_id > s.shipment_id
            WHERE {_IN_PERIOD}""",
        0,
        lambda random: _create_dates(random, 60),
    ),
    # The join keys are not those of the hierarchy, so one input is broadcast.
    "same_lane_pairs": Template(
        f"""SELECT count(*) AS pair_count FROM {{prefix}}shipments s JOIN {{prefix}}shipments t
              ON t.lane_id = s.lane_id AND t.ship_date = s.ship_date AND t.shipment_id > s.shipment_id
            WHERE {_IN_PERIOD}""",
        0,
        lambda random: _create_dates(random, 30),
    ),
    # The nodes divide the rows of the split keys among themselves, by weight.
    "repeated_weights": Template(
        f"""SELECT count(*) AS parcel_count, sum(weight_grams) AS weight
            FROM (SELECT weight_grams, row_number() OVER (PARTITION BY shipper_code, weight_grams
                                                          ORDER BY s.shipment_id, parcel_number) AS ordinal
                  FROM {_PARCELS} WHERE {_IN_PERIOD}) numbered WHERE ordinal > 1""",
        0,
        lambda random: _create_dates(random, 60),
    ),
    # An exact percentile may take further rounds after its histogram.
    "median_weight": Template(
        f"SELECT handling, {_MEDIAN_WEIGHT} AS weight FROM {_PARCELS} WHERE {_IN_PERIOD} GROUP BY handling",
        1,
        _create_dates,
    ),
    # The next five use exchanges if their inputs exceed `cohash.minShuffleRows`.
    "billed_parcels": Template(
        """SELECT tier, count(*) AS pair_count, sum(charge) AS revenue
           FROM {prefix}parcels JOIN {prefix}invoices ON amount = weight_grams JOIN {prefix}accounts USING (account_id)
           WHERE weight_grams >= $1 GROUP BY tier""",
        1,
        _create_weight,
    ),
    "unbilled_shipments": Template(
        f"""SELECT count(*) AS shipment_count FROM {{prefix}}shipments s WHERE {_IN_PERIOD} AND NOT EXISTS
              (SELECT 1 FROM {{prefix}}invoices i WHERE i.amount = s.shipment_id % 5000 AND i.lane_id < s.lane_id)""",
        0,
        _create_dates,
    ),
    "unposted_weights": Template(
        """SELECT count(*) AS weight_count FROM (SELECT weight_grams FROM {prefix}parcels WHERE weight_grams >= $1
                                                 EXCEPT SELECT amount FROM {prefix}postings) weights""",
        0,
        _create_weight,
        can_pin_version=False,
    ),
    "distinct_weights": Template(
        """SELECT handling, count(DISTINCT weight_grams) AS weight_count FROM {prefix}parcels
           WHERE weight_grams >= $1 GROUP BY handling""",
        1,
        _create_weight,
    ),
    "ranked_invoices": Template(
        """SELECT sum(ordinal * lane_id) AS weighted_rank
           FROM (SELECT lane_id, row_number() OVER (ORDER BY amount, invoice_id) AS ordinal
                 FROM {prefix}invoices WHERE lane_id < $1) ranked""",
        0,
        _create_lane_limit,
    ),
    "statement_totals": Template(
        "SELECT count(*) AS statement_count, sum(total) AS grand_total FROM {prefix}statements WHERE lane_id < $1",
        0,
        _create_lane_limit,
        can_pin_version=False,
    ),
    "invoiced_lanes": Template(
        "SELECT lane_id, sum(amount) AS revenue FROM {schema}invoice_amounts WHERE lane_id < $1 GROUP BY lane_id",
        1,
        _create_lane_limit,
        is_restricted=True,
        can_pin_version=False,
    ),
    "visible_tiers": Template(
        "SELECT tier, sum(amount) AS revenue FROM {schema}visible_invoices WHERE lane_id < $1 GROUP BY tier",
        1,
        _create_lane_limit,
        is_restricted=True,
        hides_rows=True,
        can_pin_version=False,
    ),
}

SNAPSHOT_SOURCE = f"""SELECT s.shipper_code, weight_grams, s.lane_id, credit, dispatch_count
    FROM {_PARCELS} JOIN {{prefix}}lanes l ON l.lane_id = s.lane_id
    LEFT JOIN {{prefix}}shippers c ON c.shipper_code = s.shipper_code"""
# A table or a subquery follows.
SNAPSHOT_DIGEST = "SELECT count(*), sum(weight_grams * (lane_id + 1)), sum(credit), sum(dispatch_count) FROM"

# Each is only run exactly, and depends on every row of its tables.
DIGEST_TEMPLATES = {
    "snapshot_digest": Template(f"{SNAPSHOT_DIGEST} ({SNAPSHOT_SOURCE}) source", 0, lambda _: []),
    "ledger_digest": Template(
        """SELECT 1 AS table_index, count(*) AS row_count, sum(account_id % 997 * balance) AS digest
           FROM {prefix}accounts
           UNION ALL SELECT 2, count(*), sum(coalesce(account_id, 5) % 997 * amount + invoice_id) FROM {prefix}invoices
           UNION ALL SELECT 3, count(*), sum(coalesce(account_id, 5) % 997 * amount + invoice_id) FROM {prefix}postings
           UNION ALL SELECT 4, count(*), sum(coalesce(account_id, 5) % 997 * total) FROM {prefix}statements""",
        1,
        lambda _: [],
    ),
}

# Each reads a whole table, after the faults.
AUDIT_TEMPLATES = {
    f"audit_{name}": Template(
        f"SELECT {', '.join(table.columns)} FROM {{prefix}}{name}", len(table.columns), lambda _: []
    )
    for name, table in TABLES.items()
}
ALL_TEMPLATES = TEMPLATES | DIGEST_TEMPLATES | AUDIT_TEMPLATES
