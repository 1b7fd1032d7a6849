package dev.cohash.rpc.load;

import dev.cohash.common.vector.Batch;
import dev.cohash.rpc.Bulk;
import dev.cohash.rpc.Request;
import java.util.List;

/** Takes the rows of a writer's outstanding {@link OfferRows}. A repetition fails. */
public record FetchRows(long writerId) implements Request<FetchRows.Response>, Bulk {
  public record Response(List<Page> pages) {}

  /** Rows of the change with {@code changeIndex} that the coordinator has to route. */
  public record Page(int changeIndex, Batch rows) {}
}
