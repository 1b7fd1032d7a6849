package dev.cohash.coordinator.session;

import dev.cohash.coordinator.dispatch.QueryDispatcher;
import dev.cohash.coordinator.monitoring.Monitoring;
import dev.cohash.load.LoadService;
import dev.cohash.metadata.MetadataService;
import java.util.concurrent.Semaphore;

/**
 * The services of a coordinator that its sessions share.
 *
 * @param temporaryTableBytes one permit per byte that temporary tables may still use
 */
public record SessionServices(
    MetadataService metadata,
    QueryDispatcher dispatcher,
    LoadService loader,
    Monitoring monitoring,
    Semaphore temporaryTableBytes) {}
