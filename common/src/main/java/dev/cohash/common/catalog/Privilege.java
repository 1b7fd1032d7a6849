package dev.cohash.common.catalog;

import java.util.List;

/** What GRANT gives, in the order in which PostgreSQL prints an access control list. */
public enum Privilege {
  INSERT('a'),
  SELECT('r'),
  UPDATE('w'),
  DELETE('d'),
  TRUNCATE('D'),
  REFERENCES('x'),
  TRIGGER('t'),
  USAGE('U'),
  CREATE('C'),
  TEMPORARY('T'),
  CONNECT('c');

  public static final List<Privilege> OF_RELATION =
      List.of(INSERT, SELECT, UPDATE, DELETE, TRUNCATE, REFERENCES, TRIGGER);
  public static final List<Privilege> OF_COLUMN = List.of(INSERT, SELECT, UPDATE, REFERENCES);
  public static final List<Privilege> OF_SCHEMA = List.of(USAGE, CREATE);
  public static final List<Privilege> OF_DATABASE = List.of(CREATE, TEMPORARY, CONNECT);

  private final char letter;

  Privilege(char letter) {
    this.letter = letter;
  }

  public char getLetter() {
    return letter;
  }
}
