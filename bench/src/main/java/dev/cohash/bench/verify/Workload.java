package dev.cohash.bench.verify;

import static dev.cohash.bench.verify.Mutation.ConflictAction.ERROR;
import static dev.cohash.bench.verify.Mutation.ConflictAction.NOTHING;
import static dev.cohash.bench.verify.Mutation.ConflictAction.UPDATE;
import static dev.cohash.bench.verify.Row.createRow;

import dev.cohash.bench.verify.Mutation.CopyRows;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/**
 * Generates one batch from a seed and its index. Keys come from bounded sets, so that batches race
 * and a long run stays small. A batch does not depend on the outcome of any other, so some violate
 * constraints.
 */
final class Workload {
  private static final int REGION_COUNT = 6;
  private static final int TENANT_COUNT = 8;
  private static final int ACCOUNT_COUNT = 3_000;
  private static final int INVOICE_COUNT = 6_000;
  private static final int SELLER_COUNT = 400;
  private static final int SALE_COUNT = 6_000;
  private static final int HOT_KEY_COUNT = 6;
  private static final String HOT = "hot";

  private final SplittableRandom random;
  private final long batchIndex;

  private Workload(long seed, long batchIndex) {
    random = new SplittableRandom(new SplittableRandom(seed).nextLong() + batchIndex);
    this.batchIndex = batchIndex;
  }

  /** Batch 0 must commit before any other is sent. */
  static List<Mutation> generateBatch(long seed, long batchIndex) {
    return new Workload(seed, batchIndex).generateMutations();
  }

  private List<Mutation> generateMutations() {
    List<Mutation> mutations = new ArrayList<>();
    if (batchIndex == 0) {
      mutations.add(generateRegions(REGION_COUNT));
      mutations.addAll(generateFamilies(ACCOUNT_COUNT / 2));
      mutations.addAll(generateSales(SALE_COUNT / 10));
    } else {
      mutations.addAll(
          switch (random.nextInt(21)) {
            case 0 -> List.of(generateRegions(2));
            case 1, 2 -> generateRacingInvoice();
            case 3 -> List.of(copyLine(HOT + random.nextInt(HOT_KEY_COUNT)));
            case 4, 5 ->
                List.of(new Mutation.IncrementRow(ModelTable.ACCOUNTS, createHotAccount()));
            case 6 -> List.of(generateDeletion(HOT, 2));
            case 7 -> List.of(generateDeletion("", 40));
            case 8 -> List.of(new Mutation.CountAccounts(batchIndex, HOT));
            case 9 -> generateInvoiceUpserts();
            case 10, 11, 12, 13 -> generateSales(1 + random.nextInt(60));
            case 14, 15 ->
                List.of(
                    new Mutation.IncrementRow(
                        ModelTable.SELLERS, createRow(drawSellerId(), drawValue())));
            case 16 -> List.of(generateSalesDeletion());
            default -> generateFamilies(1 + random.nextInt(40));
          });
    }
    mutations.add(
        new CopyRows(
            ModelTable.EVENTS,
            ERROR,
            random.longs(3, 0, 1_000).mapToObj(value -> createRow(batchIndex, value)).toList()));
    return mutations;
  }

  private Mutation generateRegions(int rowCount) {
    return new CopyRows(
        ModelTable.REGIONS,
        UPDATE,
        drawDistinct(rowCount, REGION_COUNT).mapToObj(id -> createRow(id, drawValue())).toList());
  }

  /** An invoice that already exists keeps its parent, so its lines belong in another partition. */
  private List<Mutation> generateFamilies(int accountCount) {
    List<Row> accounts =
        drawDistinct(accountCount, ACCOUNT_COUNT).mapToObj(this::createAccount).toList();
    List<Row> contacts =
        accounts.stream()
            .map(row -> createRow(row.getText(0), row.getLong(1), random.nextLong(2), drawValue()))
            .toList();
    List<Row> invoices =
        drawDistinct(2 * accountCount, INVOICE_COUNT)
            .mapToObj(
                index -> createInvoice("i" + index, accounts.get(random.nextInt(accountCount))))
            .toList();
    List<Row> lines = invoices.stream().map(row -> createLine(row.getText(0))).toList();
    return List.of(
        new CopyRows(ModelTable.ACCOUNTS, random.nextBoolean() ? UPDATE : NOTHING, accounts),
        new CopyRows(ModelTable.CONTACTS, UPDATE, contacts),
        new CopyRows(ModelTable.INVOICES, NOTHING, invoices),
        new CopyRows(ModelTable.LINES, UPDATE, lines));
  }

  /** The busiest sellers are split at once, and others turn heavy over many batches. */
  private List<Mutation> generateSales(int saleCount) {
    List<Row> sales =
        drawDistinct(saleCount, SALE_COUNT)
            .mapToObj(index -> createRow("s" + index, drawSellerId(), drawValue()))
            .toList();
    List<Row> sellers =
        sales.stream()
            .map(row -> row.getText(1))
            .distinct()
            .map(id -> createRow(id, drawValue()))
            .toList();
    return List.of(
        new CopyRows(ModelTable.SELLERS, NOTHING, sellers),
        new CopyRows(ModelTable.SALES, NOTHING, sales),
        new CopyRows(
            ModelTable.ITEMS,
            UPDATE,
            sales.stream().map(row -> createLine(row.getText(0))).toList()));
  }

  /** Deleting a split seller makes its key regular, until it turns heavy again. */
  private Mutation generateSalesDeletion() {
    return random.nextBoolean()
        ? new Mutation.DeleteRows(ModelTable.SELLERS, drawSellerId(), 1, 0)
        : new Mutation.DeleteRows(ModelTable.SALES, "", 40, random.nextInt(40));
  }

  /** Draws from a Zipf distribution. No id is a prefix of another. */
  private String drawSellerId() {
    return "v%03d".formatted((int) Math.pow(SELLER_COUNT, random.nextDouble()));
  }

  /** Batches race for one key with different parents, and so in different partitions. */
  private List<Mutation> generateRacingInvoice() {
    Row account = createHotAccount();
    String invoiceId = HOT + random.nextInt(HOT_KEY_COUNT);
    return List.of(
        new CopyRows(ModelTable.ACCOUNTS, NOTHING, List.of(account)),
        new CopyRows(ModelTable.INVOICES, ERROR, List.of(createInvoice(invoiceId, account))),
        copyLine(invoiceId));
  }

  /** A row cannot change its parent, so these invoices have a fixed one. */
  private List<Mutation> generateInvoiceUpserts() {
    List<Row> accounts = new ArrayList<>();
    List<Row> invoices = new ArrayList<>();
    for (long index : drawDistinct(10, 100).toArray()) {
      Row account = createAccount(index);
      accounts.add(account);
      invoices.add(createInvoice("u" + index, account, index % 10 != 0));
    }
    return List.of(
        new CopyRows(ModelTable.ACCOUNTS, NOTHING, accounts),
        new CopyRows(ModelTable.INVOICES, UPDATE, invoices));
  }

  private Mutation generateDeletion(String keyPrefix, int divisor) {
    List<ModelTable> tables = List.of(ModelTable.ACCOUNTS, ModelTable.INVOICES, ModelTable.LINES);
    return new Mutation.DeleteRows(
        tables.get(random.nextInt(tables.size())), keyPrefix, divisor, random.nextInt(divisor));
  }

  private Mutation copyLine(String invoiceId) {
    return new CopyRows(ModelTable.LINES, UPDATE, List.of(createLine(invoiceId)));
  }

  private Row createAccount(long index) {
    return createRow(
        "t" + index % TENANT_COUNT,
        index / TENANT_COUNT,
        random.nextLong(REGION_COUNT),
        drawValue());
  }

  private Row createHotAccount() {
    return createRow(HOT, random.nextLong(HOT_KEY_COUNT), 0L, drawValue());
  }

  private Row createInvoice(String invoiceId, Row account) {
    return createInvoice(invoiceId, account, random.nextInt(10) != 0);
  }

  /** Categories are geometric: the rarest have a single row. */
  private Row createInvoice(String invoiceId, Row account, boolean hasParent) {
    return createRow(
        invoiceId,
        hasParent ? account.getText(0) : null,
        hasParent ? account.getLong(1) : null,
        "c" + Long.numberOfLeadingZeros(random.nextLong()),
        drawValue());
  }

  private Row createLine(String parentId) {
    return createRow(parentId, random.nextLong(2), drawValue());
  }

  /** Returns a positive log-normal value. */
  private long drawValue() {
    return 1 + (long) Math.exp(5 + random.nextGaussian());
  }

  private LongStream drawDistinct(int count, int bound) {
    return LongStream.of(random.longs(0, bound).distinct().limit(count).toArray());
  }
}
