package dev.cohash.coordinator.session;

import dev.cohash.coordinator.dispatch.QueryDispatcher;
import dev.cohash.load.LoadService;
import dev.cohash.metadata.MetadataService;
import dev.cohash.sql.SystemTable;
import java.util.List;

/** The services of a coordinator that its sessions share. */
public record SessionServices(
    MetadataService metadata,
    QueryDispatcher dispatcher,
    LoadService loader,
    QueryTotals queryTotals,
    List<SystemTable> systemTables) {}
