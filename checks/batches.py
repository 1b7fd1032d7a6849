"""Seeded freight data, and the batches that change it.

A batch is a list of operations: {"action": "delete", "table", "predicate"}, {"action": "update", "table",
"assignment", "predicate"}, or {"action": "insert" | "upsert" | "increment", "table", "rows"}. A row is deleted by at
most one batch, and only after its insertion was acknowledged, so the effect of every batch depends only on the commit
order.
"""

import itertools
import threading
from datetime import date, timedelta

from schema import format_literal

LANE_COUNT = 60
DAY_COUNT = 360
REGIONS = {"baltic": 9, "iberia": 7, "alps": 5, "danube": 4, "aegean": 2, "Ålesund": 1}
INDUSTRIES = {"machinery": 400, "food": 300, "textile": 200, "pharma": 90, "art, antiques": 8, "circus": 2, None: 20}
HANDLINGS = {"standard": 7000, "fragile": 2000, "chilled": 900, "live": 40, "radioactive": 3}
# The first exceeds the split threshold in the initial data, and the second only while faults are injected.
INITIAL_HEAVY_SHIPPER = "S000000"
LATE_HEAVY_SHIPPER = "S000001"


def get_shipper_code(shipper_index):
    return f"S{shipper_index:06d}"


def get_date(day_index):
    return (date(2031, 1, 1) + timedelta(days=day_index)).isoformat()


def create_write(action, table, rows):
    return {"action": action, "table": table, "rows": rows}


def create_delete(table, predicate):
    return {"action": "delete", "table": table, "predicate": predicate}


def create_update(table, assignment, predicate):
    return {"action": "update", "table": table, "assignment": assignment, "predicate": predicate}


def create_move(shipment_ids, shipper_code):
    predicate = f"shipment_id IN ({', '.join(map(str, shipment_ids))})"
    return create_update("shipments", f"shipper_code = {format_literal(shipper_code)}", predicate)


class BatchGenerator:
    """Creates batches from the rows whose insertion was acknowledged. Thread-safe."""

    def __init__(self, random, initial_shipment_count):
        self._random = random
        self._lock = threading.Lock()
        self._initial_shipment_count = initial_shipment_count
        self._initial_shipper_count = initial_shipment_count // 3
        self._shipper_indexes = itertools.count()
        self._shipment_ids = itertools.count(1)
        self._parcel_numbers = itertools.count(100)
        self._deletable_shippers = []
        self._deletable_shipments = []
        self._seen_shipment_ids = set()

    def create_initial_batch(self):
        lanes = [self._create_lane(lane_id) for lane_id in range(LANE_COUNT)]
        shippers = [self._create_shipper() for _ in range(self._initial_shipper_count)]
        codes = [self._choose_shipper(INITIAL_HEAVY_SHIPPER, 0.06) for _ in range(self._initial_shipment_count)]
        parents = [create_write("insert", "lanes", lanes), create_write("insert", "shippers", shippers)]
        return parents + self._insert_shipments([self._create_shipment(code) for code in codes])

    def create_batches(self):
        """Returns one batch, or two that conflict and are to be sent concurrently."""
        weights = {
            self._add_shipments: 30,
            self._add_shipper: 8,
            self._update_shipments: 10,
            self._update_shippers: 6,
            self._update_lane: 8,
            self._race_increments: 6,
            self._delete_shipments: 6,
            self._delete_parcels: 4,
            self._delete_shipper: 4,
            self._reinsert_shipment: 5,
            self._move_shipments: 8,
            self._race_move: 10,
            self._race_updates: 4,
            self._race_on_primary_key: 6,
            self._race_on_foreign_key: 6,
        }
        with self._lock:
            return self._choose_weighted(weights)()

    def acknowledge_batch(self, operations):
        """Makes the batch's new rows available to later updates and deletes."""
        with self._lock:
            for operation in operations:
                if operation["action"] != "insert":
                    continue
                if operation["table"] == "shipments":
                    rows = [row for row in operation["rows"] if row[0] not in self._seen_shipment_ids]
                    self._deletable_shipments += rows
                    self._seen_shipment_ids.update(row[0] for row in rows)
                elif operation["table"] == "shippers" and len(operation["rows"]) == 1:
                    self._deletable_shippers.append(operation["rows"][0][0])

    def _add_shipments(self):
        codes = [self._choose_shipper(LATE_HEAVY_SHIPPER, 0.4) for _ in range(self._random.randint(1, 100))]
        return [self._insert_shipments([self._create_shipment(code) for code in codes])]

    def _add_shipper(self):
        shipper = self._create_shipper()
        children = self._insert_shipments([self._create_shipment(shipper[0]) for _ in range(5)])
        return [children[::-1] + [create_write("insert", "shippers", [shipper])]]  # Children precede their parents.

    def _update_shipments(self):
        old_rows = self._random.sample(self._deletable_shipments, 8)
        shipments = [self._create_shipment(row[1], row[0]) for row in old_rows[:4]]
        parcels = [self._create_parcel(row[0], 1) for row in old_rows[2:]]
        return [[create_write("upsert", "shipments", shipments), create_write("upsert", "parcels", parcels)]]

    def _update_shippers(self):
        indexes = {self._random.randrange(4), self._random.randrange(self._initial_shipper_count)}
        return [[create_write("upsert", "shippers", [self._create_shipper(index) for index in sorted(indexes)])]]

    def _update_lane(self):
        return [[create_write("upsert", "lanes", [self._create_lane(self._random.randrange(2, LANE_COUNT))])]]

    def _race_increments(self):
        if self._random.random() < 0.5:
            operation = create_write("increment", "lanes", [self._create_lane(self._random.randrange(2))])
        else:
            operation = create_write("increment", "shippers", [self._create_shipper(self._random.randrange(4))])
        return [[operation], [operation]]

    def _delete_shipments(self):
        ids = ", ".join(str(self._remove_shipment()[0]) for _ in range(6))
        return [[create_delete("shipments", f"shipment_id IN ({ids})")]]

    def _delete_parcels(self):
        ids = ", ".join(str(self._remove_shipment()[0]) for _ in range(6))
        return [[create_delete("parcels", f"shipment_id IN ({ids}) AND parcel_number = 1")]]

    def _delete_shipper(self):
        """Also adds a shipment of that shipper concurrently."""
        if not self._deletable_shippers:
            return self._add_shipper()
        code = self._deletable_shippers.pop()
        return [
            [create_delete("shippers", f"shipper_code = '{code}'")],
            self._insert_shipments([self._create_shipment(code)]),
        ]

    def _reinsert_shipment(self):
        """Deletes a shipment, and inserts its key under another shipper in the same batch."""
        shipment_id = self._remove_shipment()[0]
        shipment = self._create_shipment(self._choose_shipper(INITIAL_HEAVY_SHIPPER, 0.2), shipment_id)
        return [[create_delete("shipments", f"shipment_id = {shipment_id}"), *self._insert_shipments([shipment])]]

    def _move_shipments(self):
        """Gives shipments another shipper, by UPDATE or by upsert. Their parcels must follow them."""
        ids = [row[0] for row in self._random.sample(self._deletable_shipments, 6)]
        code = self._choose_shipper(INITIAL_HEAVY_SHIPPER, 0.2)
        if self._random.random() < 0.5:
            return [[create_move(ids, code)]]
        return [[create_write("upsert", "shipments", [self._create_shipment(code, row_id) for row_id in ids])]]

    def _race_move(self):
        """Moves a shipment while another batch writes or deletes its parcels, moves it, or deletes its new shipper."""
        shipment_id = self._remove_shipment()[0]
        code, other_code = (self._choose_shipper(INITIAL_HEAVY_SHIPPER, 0.2) for _ in range(2))
        operations = [
            create_write("insert", "parcels", [self._create_parcel(shipment_id, next(self._parcel_numbers))]),
            create_write("upsert", "parcels", [self._create_parcel(shipment_id, 1)]),
            create_delete("parcels", f"shipment_id = {shipment_id} AND parcel_number = 1"),
            create_delete("shipments", f"shipment_id = {shipment_id}"),
            create_move([shipment_id], other_code),
        ]
        if self._deletable_shippers and self._random.random() < 0.2:
            code = self._deletable_shippers.pop()
            operations = [create_delete("shippers", f"shipper_code = '{code}'")]
        return [[create_move([shipment_id], code)], [self._random.choice(operations)]]

    def _race_updates(self):
        predicate = f"shipper_code = '{get_shipper_code(self._random.randrange(4))}'"
        return [[create_update("shippers", f"credit = credit + {addend}", predicate)] for addend in (1, 2)]

    def _race_on_primary_key(self):
        """Inserts one key under two shippers, and therefore in two partitions."""
        shipment_id = next(self._shipment_ids)
        codes = [self._choose_shipper(INITIAL_HEAVY_SHIPPER, 0.2) for _ in range(2)]
        return [self._insert_shipments([self._create_shipment(code, shipment_id)]) for code in codes]

    def _race_on_foreign_key(self):
        shipment_id = self._remove_shipment()[0]
        parcel = self._create_parcel(shipment_id, next(self._parcel_numbers))
        return [
            [create_delete("shipments", f"shipment_id = {shipment_id}")],
            [create_write("insert", "parcels", [parcel])],
        ]

    def _insert_shipments(self, shipments):
        parcels = [
            self._create_parcel(shipment[0], parcel_number)
            for shipment in shipments
            for parcel_number in range(1, self._random.choice([1, 1, 2, 2, 3, 5]) + 1)
        ]
        return [create_write("insert", "shipments", shipments), create_write("insert", "parcels", parcels)]

    def _remove_shipment(self):
        return self._deletable_shipments.pop(self._random.randrange(len(self._deletable_shipments)))

    def _choose_shipper(self, heavy_shipper, heavy_share):
        """Returns `heavy_shipper`, NULL for a walk-in shipment, or a shipper from a skewed distribution."""
        draw = self._random.random()
        if draw < heavy_share:
            return heavy_shipper
        if draw < heavy_share + 0.05:
            return None
        return get_shipper_code(int(self._initial_shipper_count * self._random.random() ** 1.5))

    def _choose_weighted(self, weights):
        return self._random.choices(list(weights), list(weights.values()))[0]

    def _create_lane(self, lane_id):
        return [lane_id, self._choose_weighted(REGIONS), self._random.randint(1, 1000)]

    def _create_shipper(self, shipper_index=None):
        code = get_shipper_code(next(self._shipper_indexes) if shipper_index is None else shipper_index)
        return [code, self._choose_weighted(INDUSTRIES), self._random.randint(1, 1000)]

    def _create_shipment(self, shipper_code, shipment_id=None):
        return [
            shipment_id or next(self._shipment_ids),
            shipper_code,
            int(LANE_COUNT * self._random.random() ** 2),
            get_date(self._random.randrange(DAY_COUNT)),
            round(min(1e9, 20 * self._random.paretovariate(1.6)), 2),
        ]

    def _create_parcel(self, shipment_id, parcel_number):
        weight_grams = 1 + int(self._random.lognormvariate(7, 1))
        charge = None if self._random.random() < 0.01 else round(3 + weight_grams / 400 + self._random.random() * 4, 2)
        return [shipment_id, parcel_number, self._choose_weighted(HANDLINGS), weight_grams, charge]
