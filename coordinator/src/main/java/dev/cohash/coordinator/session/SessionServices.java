package dev.cohash.coordinator.session;

import dev.cohash.coordinator.monitoring.Monitoring;
import dev.cohash.coordinator.query.RetentionCheck;
import dev.cohash.dispatch.coordinator.QueryDispatcher;
import dev.cohash.load.LoadService;
import dev.cohash.metadata.MetadataService;
import dev.cohash.storage.spill.SpillStore;

/** The services of a coordinator that its sessions share. */
public record SessionServices(
    MetadataService metadata,
    QueryDispatcher dispatcher,
    RetentionCheck retentionCheck,
    LoadService loader,
    Monitoring monitoring,
    SpillStore spillStore,
    SessionRegistry sessions) {}
