package dev.cohash.demo.retail;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;

/** The tables of the retail schema, each after those that it references. */
public enum RetailTable {
  STORES("store_id,region,store_format,opened_date"),
  PRODUCTS("product_id,product_name,category,brand,list_price,unit_cost"),
  PROMOTIONS("promotion_id,promotion_kind"),
  CUSTOMERS("customer_id,segment,loyalty_tier,signup_date"),
  ORDERS("order_id,customer_id,store_id,order_date,channel,status"),
  LINE_ITEMS("order_id,line_number,product_id,promotion_id,quantity,unit_price,discount,amount"),
  RETURNS("order_id,line_number,return_date,reason,refund_amount");

  private final String csvHeader;

  RetailTable(String csvHeader) {
    this.csvHeader = csvHeader;
  }

  public String getTableName() {
    return name().toLowerCase(Locale.ROOT);
  }

  String getCsvHeader() {
    return csvHeader;
  }

  /** Returns the CREATE TABLE statements. */
  public static List<String> getSchemaStatements() {
    return SqlScripts.splitStatements(readScript("schema.sql"));
  }

  static String readScript(String resourceName) {
    try {
      return Resources.toString(
          Resources.getResource(RetailTable.class, resourceName), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
