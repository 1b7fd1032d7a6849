package dev.cohash.engine.aggregate;

/**
 * Assigns rows to groups.
 *
 * @param groups the group of each row
 * @param groupCount the number of groups so far
 * @param coversGroups whether every group has a row here or in the earlier input of the accumulator
 */
record GroupedRows(int[] groups, int rowCount, int groupCount, boolean coversGroups) {}
