# A filter on a joined column of a wider type failed with XX000

Found by a model, testing independently.

With a `date` key joined to a `timestamp`, or an `integer` key to a `numeric`, a filter on the wider column failed once a partition was
missing. `NamedPartitions` hashed its literals as values of the key's type. It now reads only variables that are hashed as the key is.

Tests: `named_key_class_cast.py` and `CertainClaimTest`.

Cost: such a filter does not name partitions, so its answer is scaled like any other and is not proven when those partitions answered.
