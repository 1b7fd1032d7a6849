package dev.cohash.common.format;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The units of extract, date_trunc and interval literals, with PostgreSQL's spellings. */
public enum DateField {
  MILLENNIUM("millennia millenniums mil mils"),
  CENTURY("centuries cent c"),
  DECADE("decades dec decs"),
  YEAR("years yr yrs y"),
  QUARTER("qtr"),
  MONTH("months mon mons"),
  WEEK("weeks w"),
  DAY("days d"),
  HOUR("hours hr hrs h"),
  MINUTE("minutes min mins m"),
  SECOND("seconds sec secs s"),
  MILLISECOND("milliseconds msec msecs ms"),
  MICROSECOND("microseconds usec usecs us"),
  ISOYEAR("isoyear"),
  DOW("dow"),
  ISODOW("isodow"),
  DOY("doy"),
  EPOCH("epoch"),
  TIMEZONE("timezone");

  private static final Set<String> UNSUPPORTED_NAMES =
      Set.of("julian", "j", "jd", "timezone_hour", "timezone_h", "timezone_minute", "timezone_m");
  private static final Map<String, DateField> FIELDS_BY_NAME = new HashMap<>();

  static {
    for (DateField field : values()) {
      FIELDS_BY_NAME.put(field.name().toLowerCase(Locale.ROOT), field);
      List.of(field.aliases.split(" ")).forEach(alias -> FIELDS_BY_NAME.put(alias, field));
    }
  }

  private final String aliases;

  DateField(String aliases) {
    this.aliases = aliases;
  }

  /** Returns the field called {@code name}, or throws SQLSTATE 22023 or 0A000. */
  public static DateField parseField(String name) {
    DateField field = findField(name);
    if (field == null && UNSUPPORTED_NAMES.contains(name.toLowerCase(Locale.ROOT))) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED, "unit \"%s\" is not supported".formatted(name));
    }
    if (field == null) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "unit \"%s\" not recognized".formatted(name));
    }
    return field;
  }

  /** Returns the field called {@code name}, or null. */
  public static @Nullable DateField findField(String name) {
    return FIELDS_BY_NAME.get(name.toLowerCase(Locale.ROOT));
  }

  /** Returns the numeric type of {@code extract(field FROM source)}. */
  public DataType getResultType(TypeKind sourceKind) {
    int scale =
        switch (this) {
          case SECOND -> 6;
          case MILLISECOND -> 3;
          case EPOCH -> sourceKind == TypeKind.DATE ? 0 : 6;
          default -> 0;
        };
    return DataType.createNumeric(DataType.UNSPECIFIED, scale);
  }
}
