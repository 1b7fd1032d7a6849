package dev.cohash.pgwire;

import dev.cohash.common.query.ResultRows;
import dev.cohash.common.vector.Batch;
import dev.cohash.pgwire.MessageWriter.Signal;
import java.io.IOException;
import java.io.OutputStream;
import java.time.ZoneId;
import java.util.Iterator;
import java.util.Set;

/** Transfers the rows of a result. Each method returns the command tag that completes it. */
final class ResultSender {
  private final MessageReader reader;
  private final MessageWriter writer;

  ResultSender(MessageReader reader, MessageWriter writer) {
    this.reader = reader;
    this.writer = writer;
  }

  /** Sends rows {@code [start, end)}. */
  String sendRows(
      StatementResult.Rows result, int start, int end, ValueFormats formats, ZoneId timeZone)
      throws IOException {
    formats.checkValueCount(result.columns().size());
    ResultRows rows = result.rows();
    if (rows.isSpooled()) {
      for (Iterator<Batch> pages = rows.selectRows(start, end, false).readPages().iterator();
          pages.hasNext(); ) {
        Batch page = pages.next();
        writer.writeDataRows(
            new DataRowEncoder(result.columns(), page, formats, timeZone), 0, page.rowCount());
      }
    } else {
      writer.writeDataRows(
          new DataRowEncoder(result.columns(), rows.toBatch(), formats, timeZone), start, end);
    }
    return Set.of("SELECT", "FETCH").contains(result.commandName())
        ? result.commandName() + " " + (end - start)
        : result.commandName();
  }

  String receiveCopyData(StatementResult.CopyIn copy) throws IOException {
    writer.writeCopyInResponse(copy.columnCount(), copy.isBinary());
    writer.flush();
    CopyInputStream input = new CopyInputStream(reader);
    try {
      long rowCount = copy.reader().readRows(input);
      input.transferTo(OutputStream.nullOutputStream()); // Only CopyDone confirms the data.
      return "COPY " + rowCount;
    } catch (RuntimeException e) {
      input.skipCurrentMessage();
      throw e;
    }
  }

  String sendCopyData(StatementResult.CopyOut copy) throws IOException {
    writer.writeCopyOutResponse(copy.rows().getTypes().size(), copy.isBinary());
    while (copy.messages().hasNext()) {
      writer.writeCopyData(copy.messages().next());
    }
    writer.writeSignal(Signal.COPY_DONE);
    return "COPY " + copy.rows().getRowCount();
  }
}
