"""The dbt adapter for Cohash. dbt finds it by the name `Plugin`."""

from dbt.adapters.base.plugin import AdapterPlugin
from dbt.adapters.cohash.adapter import CohashAdapter
from dbt.adapters.cohash.connections import CohashCredentials
from dbt.include.cohash import PACKAGE_PATH

# BaseAdapter itself does not satisfy the protocol that AdapterPlugin declares.
Plugin = AdapterPlugin(CohashAdapter, CohashCredentials, PACKAGE_PATH)  # type: ignore[arg-type]
