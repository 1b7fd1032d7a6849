/** What the coordinators know of each partition without asking its replicas. */
@NullMarked
package dev.cohash.common.manifest;

import org.jspecify.annotations.NullMarked;
