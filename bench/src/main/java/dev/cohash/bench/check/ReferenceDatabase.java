package dev.cohash.bench.check;

import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import dev.cohash.demo.retail.RetailGenerator;
import dev.cohash.demo.retail.RetailSpec.OrderRange;
import dev.cohash.demo.retail.RetailTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;

/** The retail data set in a temporary DuckDB, which supplies true results. */
public final class ReferenceDatabase extends DuckDatabase {
  private final RetailGenerator generator;

  /** Creates empty tables in a new database under {@code parentDirectory}. */
  public ReferenceDatabase(Path parentDirectory, RetailGenerator generator)
      throws SQLException, IOException {
    super(Files.createTempDirectory(parentDirectory, "reference").resolve("retail.duckdb"));
    this.generator = generator;
    createTables(RetailTable.getSchemaStatements());
  }

  public void loadBatch(OrderRange batch) throws SQLException, IOException {
    loadBatch(generator, batch);
  }

  @Override
  public void close() throws SQLException, IOException {
    super.close();
    MoreFiles.deleteRecursively(requireNonNull(getDatabaseFile().getParent()));
  }
}
