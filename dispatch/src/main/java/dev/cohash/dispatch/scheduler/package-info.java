/**
 * Decides which query uses each core of a node, one step at a time. A <em>step</em> is one bucket,
 * or one partition that is not bucketed. A {@link dev.cohash.dispatch.scheduler.Job} has {@link
 * dev.cohash.dispatch.scheduler.StepQueue}s, from which its {@link
 * dev.cohash.dispatch.scheduler.Worker}s draw. The monitor of the {@link
 * dev.cohash.dispatch.scheduler.CoreScheduler} guards them all. Nothing here blocks or starts a
 * thread, so the simulation runs the same code. See journal/bucket-scheduler.md.
 */
@NullMarked
package dev.cohash.dispatch.scheduler;

import org.jspecify.annotations.NullMarked;
