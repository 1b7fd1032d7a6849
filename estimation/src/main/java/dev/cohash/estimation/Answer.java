package dev.cohash.estimation;

import dev.cohash.common.query.ResultColumn;
import dev.cohash.common.vector.Batch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of a query.
 *
 * @param label null if the query reads no user table
 * @param rounds one entry per fragment that ran
 */
public record Answer(
    List<ResultColumn> columns,
    Batch rows,
    @Nullable AnswerLabel label,
    List<RoundStatistics> rounds) {}
