package dev.cohash.common.plan;

/**
 * The scalar operations of the engine, with PostgreSQL's semantics. Unless a constant says
 * otherwise, a NULL argument gives NULL.
 *
 * <p>In the signatures, "one type" means the same kind (text, varchar and char count as one, and so
 * do the integer kinds); numerics may differ in scale, and an argument that supplies the result is
 * converted to the type of the call. {@code int} is any integer kind, {@code float} is real or
 * double precision, {@code number} is any of int, numeric and float, and {@code text} is any string
 * kind. {@code zone} is a text that names a time zone; it is present exactly when an argument or
 * the result is a timestamptz, unless stated otherwise. A numeric result is rounded to the scale of
 * the call if the call has one; an unspecified scale is always correct, but slower.
 */
public enum ScalarFunction {
  /** Any number of boolean arguments; three-valued. */
  AND,
  OR,
  NOT,
  /** Two arguments of one type, as for the other comparisons. */
  EQUAL,
  NOT_EQUAL,
  LESS,
  LESS_OR_EQUAL,
  GREATER,
  GREATER_OR_EQUAL,
  /** Never NULL. */
  IS_NOT_DISTINCT,
  /** Never NULL. */
  IS_NULL,
  /** (value, candidate...), all of one type; three-valued. */
  IN,
  /** (condition, result)..., otherwise. A result is evaluated only for the rows that select it. */
  CASE,
  COALESCE,
  /** Ignores NULL arguments, as does LEAST. */
  GREATEST,
  LEAST,
  /** (text sqlState, text message): fails for any row that evaluates it. */
  RAISE_ERROR,
  /**
   * (value[, zone[, dateOrder]]) to the type of the call; the zone defaults to UTC, and the name of
   * the {@code DateOrder} to UNSPECIFIED. As an explicit cast does, it truncates a string to the
   * length of the type.
   */
  CAST,
  /**
   * (number, number) of one type; a numeric result has the larger scale. Also (date, int) -> date,
   * (timestamp, interval) -> timestamp, (timestamptz, interval, zone) -> timestamptz and (interval,
   * interval) -> interval. The binder commutes operands and casts a date to add an interval.
   */
  ADD,
  /**
   * As ADD, and (date, date) -> integer, (timestamp, timestamp) -> interval and (timestamptz,
   * timestamptz) -> interval, without a zone.
   */
  SUBTRACT,
  /** (number, number) of one type, with the sum of the scales; (interval, float) -> interval. */
  MULTIPLY,
  /** (number, number) of one type, with an unspecified scale; (interval, float) -> interval. */
  DIVIDE,
  /** (int, int) or (numeric, numeric), with the larger scale. */
  MODULO,
  /** (number) or (interval). */
  NEGATE,
  /** (int, int) -> int, as for BIT_OR. */
  BIT_AND,
  BIT_OR,
  /** (bigint, bigint) -> bigint, by the low six bits of the distance, as for SHIFT_RIGHT. */
  SHIFT_LEFT,
  /** Keeps the sign. */
  SHIFT_RIGHT,
  /** (bigint, bigint) -> bigint: the number of bits that are set in both. */
  COUNT_COMMON_BITS,

  /** (number) -> the same type. */
  ABS,
  /** (numeric) -> numeric of scale 0 or (float) -> float, as for FLOOR and CEIL. */
  SIGN,
  FLOOR,
  CEIL,
  /**
   * (numeric[, int digits]) -> numeric of scale max(digits, 0), or (float) -> float, as for TRUNC.
   */
  ROUND,
  TRUNC,
  /** (float) -> float or (numeric) -> numeric of unspecified scale, as for EXP, LN and LOG10. */
  SQRT,
  EXP,
  LN,
  LOG10,
  /** (numeric base, numeric) -> numeric of unspecified scale. */
  LOG,
  /** (float, float) -> float or (numeric, numeric) -> numeric of unspecified scale. */
  POWER,
  /** (float) -> float. */
  CBRT,
  /**
   * (double precision) -> the numeric with exactly its value, or 0 if it is not finite. A SUM of
   * this call, or of the product of two, does not convert each row.
   */
  EXACT_NUMERIC,
  /**
   * (numeric) -> double precision. It never fails, and neither does a product of two results,
   * because a magnitude above 1e100 becomes infinite.
   */
  SATURATED_DOUBLE,
  /**
   * (key, distance, fallback), all double precision: the bound of a RANGE frame. It is the sum of
   * the first two, which overflows to infinity, or the fallback if they are opposite infinities.
   */
  FRAME_BOUND,
  /** (value, low, high, int count) -> integer; the first three are all numeric or all float. */
  WIDTH_BUCKET,
  /**
   * (value, origin of the same type, bigint n) -> bigint, for any type but text and arrays. It
   * never decreases with the value, and has 2ⁿ results per doubling of the distance from the
   * origin.
   */
  HISTOGRAM_BIN,

  /** (text, text pattern[, text escape]) -> boolean, as for ILIKE and SIMILAR_TO. */
  LIKE,
  ILIKE,
  SIMILAR_TO,
  /** (text, text pattern[, text flags]) -> boolean. The operator ~* has the flags 'i'. */
  REGEXP_LIKE,
  /** (text, text pattern, text replacement[, text flags]) -> text. */
  REGEXP_REPLACE,
  /** (text, text pattern[, text flags]) -> text[], or NULL without a match. */
  REGEXP_MATCH,
  /** (text, text pattern) -> text: {@code substring(text FROM pattern)}. */
  REGEXP_SUBSTRING,
  /** (text) -> integer, as for OCTET_LENGTH and ASCII. */
  LENGTH,
  OCTET_LENGTH,
  ASCII,
  /** (text) -> integer: PostgreSQL's hash of the UTF-8 bytes. */
  HASHTEXT,
  /** (int) -> text. */
  CHR,
  /** (text) -> text, as for UPPER, INITCAP, REVERSE, MD5, QUOTE_IDENT and QUOTE_LITERAL. */
  LOWER,
  UPPER,
  INITCAP,
  REVERSE,
  MD5,
  QUOTE_IDENT,
  QUOTE_LITERAL,
  /** (text, int start[, int length]) -> text. */
  SUBSTRING,
  /** (text, int) -> text, as for RIGHT and REPEAT. */
  LEFT,
  RIGHT,
  REPEAT,
  /** (text[, text characters]) -> text, as for LTRIM and RTRIM. */
  BTRIM,
  LTRIM,
  RTRIM,
  /** (text, int length[, text fill]) -> text, as for RPAD. */
  LPAD,
  RPAD,
  /** (text, text from, text to) -> text, as for TRANSLATE. */
  REPLACE,
  TRANSLATE,
  /** (text, text substring) -> integer. */
  STRPOS,
  /** (text, text prefix) -> boolean. */
  STARTS_WITH,
  /** (text, text delimiter, int index) -> text. */
  SPLIT_PART,
  /** (text...) -> text: the operator ||. */
  CONCAT_STRICT,
  /** (text...) -> text; ignores NULL arguments. */
  CONCAT,
  /** (text separator, text...) -> text; ignores NULL arguments after the separator. */
  CONCAT_WS,

  /** (number | date | timestamp | timestamptz, text format[, zone]) -> text. */
  TO_CHAR,
  /** (text, text format) -> date. */
  TO_DATE,
  /** (text, text format, zone) or (float epochSeconds), without a zone, -> timestamptz. */
  TO_TIMESTAMP,
  /**
   * (text unit, date | timestamp | timestamptz[, zone]) -> the type of the second argument, or
   * timestamp for a date.
   */
  DATE_TRUNC,
  /** (interval stride, source, origin) -> the type of both, timestamp or timestamptz. */
  DATE_BIN,
  /**
   * (text field, date | timestamp | timestamptz | interval[, zone]) -> any number type. For
   * PostgreSQL's numeric result use {@code DateField.getResultType}; date_part is double precision.
   */
  EXTRACT,
  /** (int year, int month, int day) -> date. */
  MAKE_DATE,
  /** (int year, int month, int day, int hour, int minute, float second) -> timestamp. */
  MAKE_TIMESTAMP,
  /** (int years, months, weeks, days, hours, minutes, float seconds) -> interval. */
  MAKE_INTERVAL,
  /** (timestamp, timestamp) -> interval. */
  AGE,
  /** (timestamp, zone) -> timestamptz or (timestamptz, zone) -> timestamp. */
  AT_TIME_ZONE,

  /** (element...) -> a one-dimensional array; elements may be NULL. */
  ARRAY_CONSTRUCT,
  /** (array, int index) -> element, counted from 1; NULL outside the array. */
  ARRAY_SUBSCRIPT,
  /** (array, int first, int last) -> the elements at those positions and between them. */
  ARRAY_SLICE,
  /** (element, array) -> boolean: {@code element = ANY (array)}; three-valued. */
  EQUAL_ANY,
  /** (array, element) -> integer, or NULL if the element is absent. */
  ARRAY_POSITION,
  /** (array, int dimension) -> integer; NULL for an empty array. Also serves array_upper. */
  ARRAY_LENGTH,
  /** (array) -> integer. */
  CARDINALITY,
  /** (float[]) -> the sum of the elements that are not NULL, added from first to last. */
  ARRAY_SUM,
  /** (array, array) -> array; ignores a NULL argument. */
  ARRAY_CONCAT,
  /** (array, element) -> the array without the elements that are not distinct from it. */
  ARRAY_REMOVE,
  /**
   * (char[] values, text[] texts) -> text[]: for each value, the next text that is equal but for
   * trailing spaces, or else the value.
   */
  ARRAY_PAD,
  /** (array, text delimiter[, text nullText]) -> text; omits NULL elements without nullText. */
  ARRAY_TO_STRING,
  /** (text, text delimiter) -> text[]; a NULL delimiter separates every character. */
  STRING_TO_ARRAY,

  /** (constant bigint partitionCount, key...) -> bigint: the partition that the key hashes to. */
  PARTITION_INDEX,

  /** (key...) -> bigint: the bucket that the key hashes to, within its partition. */
  BUCKET_INDEX,

  /**
   * (constant bigint seed, value...) -> double in [0, 1), never NULL: a keyed hash of the values.
   */
  RANDOM,

  /** (bigint rowCount, value) -> value, also for a NULL count; SQLSTATE 21000 if it exceeds 1. */
  REQUIRE_SINGLE_ROW,

  /** (value) -> boolean, never NULL: whether the argument fails. Its error is not raised. */
  HAS_ERROR;

  public boolean isComparison() {
    return this == EQUAL || this == NOT_EQUAL || mirrorComparison() != this;
  }

  /** Returns the comparison that gives the same result as this one for exchanged operands. */
  public ScalarFunction mirrorComparison() {
    return switch (this) {
      case LESS -> GREATER;
      case LESS_OR_EQUAL -> GREATER_OR_EQUAL;
      case GREATER -> LESS;
      case GREATER_OR_EQUAL -> LESS_OR_EQUAL;
      default -> this;
    };
  }
}
