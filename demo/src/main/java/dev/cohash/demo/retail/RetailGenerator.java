package dev.cohash.demo.retail;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.cohash.demo.retail.RetailSpec.OrderRange;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/** Writes batches of a retail data set as CSV. No generated value needs quoting. Thread-safe. */
public final class RetailGenerator {
  private static final int ROWS_PER_TASK = 4096;
  private static final int TASKS_PER_WRITE = 16;

  private final RetailSpec spec;
  private final RetailModel model;

  public RetailGenerator(RetailSpec spec) {
    this.spec = spec;
    this.model = new RetailModel(spec);
  }

  public RetailSpec getSpec() {
    return spec;
  }

  /**
   * Returns the tables that have rows in {@code batch}. The first batch has the replicated ones.
   */
  public List<RetailTable> getTables(OrderRange batch) {
    return List.of(RetailTable.values()).stream()
        .filter(table -> batch.start() == 0 || table.compareTo(RetailTable.CUSTOMERS) >= 0)
        .toList();
  }

  /** Writes {@code TABLE.csv} in {@code outputDirectory} for each table of {@code batch}. */
  public void writeFiles(OrderRange batch, Path outputDirectory) throws IOException {
    Files.createDirectories(outputDirectory);
    for (RetailTable table : getTables(batch)) {
      try (OutputStream output = Files.newOutputStream(getFile(outputDirectory, table))) {
        writeTable(table, batch, output);
      }
    }
  }

  public static Path getFile(Path batchDirectory, RetailTable table) {
    return batchDirectory.resolve(table.getTableName() + ".csv");
  }

  /** Returns the numbers of the rows of {@code table} in {@code batch}, or of their orders. */
  OrderRange getRowNumbers(RetailTable table, OrderRange batch) {
    return switch (table) {
      case STORES -> new OrderRange(0, RetailModel.STORE_COUNT);
      case PRODUCTS -> new OrderRange(0, spec.getProductCount());
      case PROMOTIONS -> new OrderRange(0, RetailModel.PROMOTION_COUNT);
      case CUSTOMERS ->
          new OrderRange(model.countCustomers(batch.start()), model.countCustomers(batch.end()));
      case ORDERS, LINE_ITEMS -> batch;
      case RETURNS ->
          new OrderRange(
              Math.max(0, batch.start() - model.getReturnLag()),
              batch.end() - model.getReturnLag());
    };
  }

  /** Writes a header and the rows of {@code table} in {@code batch}. */
  public void writeTable(RetailTable table, OrderRange batch, OutputStream output)
      throws IOException {
    writeRows(table, getRowNumbers(table, batch), output);
  }

  /** Writes a header and the rows with {@code numbers}, as in {@link #getRowNumbers}. */
  void writeRows(RetailTable table, OrderRange numbers, OutputStream output) throws IOException {
    output.write((table.getCsvHeader() + "\n").getBytes(UTF_8));
    for (long start = numbers.start();
        start < numbers.end();
        start += ROWS_PER_TASK * TASKS_PER_WRITE) {
      long writeStart = start;
      List<byte[]> pieces =
          LongStream.range(0, TASKS_PER_WRITE)
              .parallel()
              .map(taskIndex -> writeStart + taskIndex * ROWS_PER_TASK)
              .mapToObj(
                  taskStart ->
                      formatRows(
                          table, taskStart, Math.min(numbers.end(), taskStart + ROWS_PER_TASK)))
              .toList();
      for (byte[] piece : pieces) {
        output.write(piece);
      }
    }
  }

  private byte[] formatRows(RetailTable table, long start, long end) {
    CsvText csv = new CsvText();
    for (long number = start; number < end; number++) {
      switch (table) {
        case STORES -> {
          SplittableRandom random = model.createRandom(table, number);
          csv.addKey(number + 1)
              .addText(Categorical.REGIONS.drawName(random))
              .addText(Categorical.STORE_FORMATS.drawName(random))
              .addDate(-random.nextInt(30, 9000))
              .endRow();
        }
        case PRODUCTS -> {
          RetailModel.Product product = model.getProduct((int) number + 1);
          csv.addKey(number + 1)
              .addText(product.category() + " item " + (number + 1))
              .addText(product.category())
              .addText("brand " + (100 + product.brand()))
              .addHundredths(product.listPrice())
              .addHundredths(product.unitCost())
              .endRow();
        }
        case PROMOTIONS ->
            csv.addKey(number + 1)
                .addText(Categorical.PROMOTION_KINDS.drawName(model.createRandom(table, number)))
                .endRow();
        case CUSTOMERS -> {
          RetailModel.Customer customer = model.createCustomer(number + 1);
          csv.addKey(number + 1)
              .addText(customer.segment())
              .addText(customer.loyaltyTier())
              .addDate(customer.signupDay())
              .endRow();
        }
        case ORDERS -> {
          RetailModel.Order order = model.createOrder(number);
          csv.addKey(number + 1)
              .addKey(order.customerId())
              .addKey(order.storeId())
              .addDate(order.day())
              .addText(order.channel())
              .addText(order.status())
              .endRow();
        }
        case LINE_ITEMS, RETURNS -> formatLines(table, number, csv);
      }
    }
    return csv.text.toString().getBytes(UTF_8);
  }

  private void formatLines(RetailTable table, long orderNumber, CsvText csv) {
    List<RetailModel.Line> lines = model.createLines(orderNumber);
    for (int lineIndex = 0; lineIndex < lines.size(); lineIndex++) {
      RetailModel.Line line = lines.get(lineIndex);
      if (table == RetailTable.LINE_ITEMS) {
        csv.addKey(orderNumber + 1)
            .addKey(lineIndex + 1L)
            .addKey(line.productId())
            .addKey(line.promotionId())
            .addKey(line.quantity())
            .addHundredths(line.unitPrice())
            .addHundredths(line.discountPercent())
            .addHundredths(line.getAmount())
            .endRow();
      } else if (line.returnReason() != null) {
        csv.addKey(orderNumber + 1)
            .addKey(lineIndex + 1L)
            .addDate(model.getOrderDay(orderNumber + model.getReturnLag()))
            .addText(line.returnReason())
            .addHundredths(line.getAmount())
            .endRow();
      }
    }
  }

  private static final class CsvText {
    final StringBuilder text = new StringBuilder();

    /** Writes 0 as NULL. */
    CsvText addKey(long value) {
      (value == 0 ? text : text.append(value)).append(',');
      return this;
    }

    CsvText addText(String value) {
      text.append(value).append(',');
      return this;
    }

    CsvText addDate(int day) {
      return addText(RetailModel.FIRST_DATE.plusDays(day).toString());
    }

    CsvText addHundredths(long value) {
      text.append(value / 100).append('.').append(value / 10 % 10).append(value % 10).append(',');
      return this;
    }

    void endRow() {
      text.setCharAt(text.length() - 1, '\n');
    }
  }
}
