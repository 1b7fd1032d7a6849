package dev.cohash.sql.binder;

/** A WITH query. Each reference gets a plan of its own, with its own variables. */
interface CommonTable {
  BoundQuery bindReference();
}
