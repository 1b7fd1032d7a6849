// PostgreSQL's lexical rules.
lexer grammar SqlLexer;

options { caseInsensitive = true; }

@members {
  /** Consumes the text up to and including the next copy of the delimiter that was just matched. */
  private void consumeDollarBody() {
    int[] delimiter = getText().codePoints().toArray();
    int matchedCount = 0;
    while (matchedCount < delimiter.length && _input.LA(1) != EOF) {
      int character = _input.LA(1);
      matchedCount = character == delimiter[matchedCount] ? matchedCount + 1 : character == '$' ? 1 : 0;
      _input.consume();
    }
    if (matchedCount < delimiter.length) {
      setType(INVALID);
    }
  }
}

// The reserved keywords are the token types from ALL to WITH.
ALL: 'all'; ANALYZE: 'analyze'; AND: 'and'; ANY: 'any'; ARRAY: 'array'; AS: 'as'; ASC: 'asc';
ASYMMETRIC: 'asymmetric'; AUTHORIZATION: 'authorization'; BINARY: 'binary'; BOTH: 'both';
CASE: 'case'; CAST: 'cast'; CHECK: 'check'; COLLATE: 'collate'; COLLATION: 'collation';
COLUMN: 'column'; CONCURRENTLY: 'concurrently'; CONSTRAINT: 'constraint'; CREATE: 'create';
CROSS: 'cross'; CURRENT_CATALOG: 'current_catalog'; CURRENT_DATE: 'current_date';
CURRENT_ROLE: 'current_role'; CURRENT_SCHEMA: 'current_schema'; CURRENT_TIME: 'current_time';
CURRENT_TIMESTAMP: 'current_timestamp'; CURRENT_USER: 'current_user'; DEFAULT: 'default';
DEFERRABLE: 'deferrable'; DESC: 'desc'; DISTINCT: 'distinct'; DO: 'do'; ELSE: 'else'; END: 'end';
EXCEPT: 'except'; FALSE: 'false'; FETCH: 'fetch'; FOR: 'for'; FOREIGN: 'foreign';
FREEZE: 'freeze'; FROM: 'from'; FULL: 'full'; GRANT: 'grant'; GROUP: 'group'; HAVING: 'having';
ILIKE: 'ilike'; IN: 'in'; INITIALLY: 'initially'; INNER: 'inner'; INTERSECT: 'intersect';
INTO: 'into'; IS: 'is'; ISNULL: 'isnull'; JOIN: 'join'; LATERAL: 'lateral'; LEADING: 'leading';
LEFT: 'left'; LIKE: 'like'; LIMIT: 'limit'; LOCALTIME: 'localtime';
LOCALTIMESTAMP: 'localtimestamp'; NATURAL: 'natural'; NOT: 'not'; NOTNULL: 'notnull';
NULL: 'null'; OFFSET: 'offset'; ON: 'on'; ONLY: 'only'; OR: 'or'; ORDER: 'order'; OUTER: 'outer';
OVERLAPS: 'overlaps'; PLACING: 'placing'; PRIMARY: 'primary'; REFERENCES: 'references';
RETURNING: 'returning'; RIGHT: 'right'; SELECT: 'select'; SESSION_USER: 'session_user';
SIMILAR: 'similar'; SOME: 'some'; SYMMETRIC: 'symmetric'; TABLE: 'table';
TABLESAMPLE: 'tablesample'; THEN: 'then'; TO: 'to'; TRAILING: 'trailing'; TRUE: 'true';
UNION: 'union'; UNIQUE: 'unique'; USER: 'user'; USING: 'using'; VARIADIC: 'variadic';
VERBOSE: 'verbose'; WHEN: 'when'; WHERE: 'where'; WINDOW: 'window'; WITH: 'with';

ABORT: 'abort'; ACCESS: 'access'; ADD: 'add'; ALTER: 'alter'; AT: 'at'; BEGIN: 'begin';
BETWEEN: 'between'; BY: 'by'; CASCADE: 'cascade'; CHAR: 'char'; CHARACTER: 'character';
CHARACTERISTICS: 'characteristics'; COLOCATE: 'colocate'; COMMIT: 'commit';
COMMITTED: 'committed'; CONFLICT: 'conflict'; COPY: 'copy'; CSV: 'csv'; CUBE: 'cube';
CURRENT: 'current'; DAY: 'day'; DEALLOCATE: 'deallocate'; DECOMMISSION: 'decommission';
DELETE: 'delete'; DELIMITER: 'delimiter'; DISCARD: 'discard'; DISTRIBUTED: 'distributed';
DOUBLE: 'double'; DROP: 'drop'; ENCODING: 'encoding'; ENCRYPTED: 'encrypted'; ESCAPE: 'escape';
EXISTS: 'exists'; EXPLAIN: 'explain'; EXTRACT: 'extract'; FILTER: 'filter'; FIRST: 'first';
FOLLOWING: 'following'; GROUPING: 'grouping'; GROUPS: 'groups'; HEADER: 'header'; HOUR: 'hour';
IF: 'if'; INSERT: 'insert'; INTERVAL: 'interval'; ISOLATION: 'isolation'; KEY: 'key';
LAST: 'last'; LEVEL: 'level'; LOCAL: 'local'; MATERIALIZED: 'materialized';
MATCHED: 'matched'; MERGE: 'merge';
MINUTE: 'minute'; MONTH: 'month'; NEXT: 'next'; NODE: 'node'; NOTHING: 'nothing'; NULLS: 'nulls';
OPERATOR: 'operator'; ORDINALITY: 'ordinality'; OVER: 'over'; PARTITION: 'partition';
PASSWORD: 'password'; POSITION: 'position'; PRECEDING: 'preceding'; PRECISION: 'precision';
PREPARE: 'prepare'; QUOTE: 'quote'; RANGE: 'range'; READ: 'read'; RECURSIVE: 'recursive';
RELEASE: 'release'; REPEATABLE: 'repeatable'; REPLACE: 'replace'; REPLICATED: 'replicated';
RESET: 'reset'; RESTRICT: 'restrict'; ROLE: 'role'; ROLLBACK: 'rollback'; ROLLUP: 'rollup';
ROW: 'row'; ROWS: 'rows'; SAVEPOINT: 'savepoint'; SECOND: 'second'; SERIALIZABLE: 'serializable';
SESSION: 'session'; SET: 'set'; SETS: 'sets'; SHOW: 'show'; START: 'start'; STDIN: 'stdin';
STDOUT: 'stdout'; SUBSTRING: 'substring'; TEMP: 'temp'; TEMPORARY: 'temporary'; TIME: 'time';
TIMESTAMP: 'timestamp'; TRANSACTION: 'transaction'; TRIM: 'trim'; UNBOUNDED: 'unbounded';
UNCOMMITTED: 'uncommitted'; UNKNOWN: 'unknown'; UPDATE: 'update'; VALUES: 'values';
VARYING: 'varying'; VIEW: 'view'; WITHIN: 'within'; WITHOUT: 'without'; WORK: 'work';
WRITE: 'write'; YEAR: 'year'; ZONE: 'zone';
SYSTEM: 'system'; COORDINATOR: 'coordinator';
ACCEPT: 'accept'; METADATA: 'metadata'; LOST: 'lost'; PARTITIONS: 'partitions';
BACKUP: 'backup'; RESTORE: 'restore'; PURGE: 'purge'; DELETED: 'deleted';
ACTION: 'action'; NO: 'no'; RENAME: 'rename'; TRUNCATE: 'truncate';
ABSOLUTE: 'absolute'; BACKWARD: 'backward'; CLOSE: 'close'; CURSOR: 'cursor'; DECLARE: 'declare';
FORWARD: 'forward'; HOLD: 'hold'; INDEX: 'index'; INSENSITIVE: 'insensitive'; MOVE: 'move';
PRIOR: 'prior'; RELATIVE: 'relative'; SCROLL: 'scroll'; UNLISTEN: 'unlisten';
ADMIN: 'admin'; OPTION: 'option'; REVOKE: 'revoke'; SCHEMA: 'schema'; DATABASE: 'database';
OWNED: 'owned'; OWNER: 'owner'; PRIVILEGES: 'privileges'; REASSIGN: 'reassign';
SCHEMAS: 'schemas'; TABLES: 'tables';
COMMENT: 'comment'; DATA: 'data'; EXCLUDING: 'excluding'; INCLUDING: 'including'; EXECUTE: 'execute';
FUNCTION: 'function'; LANGUAGE: 'language'; RETURN: 'return'; RETURNS: 'returns'; TYPE: 'type';

SEMICOLON: ';'; COMMA: ','; DOT: '.'; DOUBLE_COLON: '::'; ARROW: '=>'; COLON_EQUAL: ':=';
LEFT_PARENTHESIS: '('; RIGHT_PARENTHESIS: ')'; LEFT_BRACKET: '['; RIGHT_BRACKET: ']'; COLON: ':';
PLUS: '+'; MINUS: '-'; STAR: '*'; SLASH: '/'; PERCENT: '%'; CARET: '^';
EQUAL: '='; NOT_EQUAL: '<>'; BANG_EQUAL: '!='; LESS: '<'; LESS_OR_EQUAL: '<='; GREATER: '>';
GREATER_OR_EQUAL: '>=';
OPERATOR_SYMBOL
    : '!'? '~' '~'? '*'? | '||' | '|/' | '^@' | [&|#@] | '<<' | '>>' | '@>' | '<@' | '&&' | '->' '>'?
    ;

NUMBER : (DIGITS ('.' DIGITS?)? | '.' DIGITS) ('e' [+-]? DIGITS)?;
PARAMETER : '$' DIGITS;
STRING : '\'' (~'\'' | '\'\'')* '\'';
ESCAPE_STRING : 'e\'' (~['\\] | '\'\'' | '\\' .)* '\'';
DOLLAR_STRING : '$' (LETTER (LETTER | [0-9])*)? '$' { consumeDollarBody(); };
IDENTIFIER : LETTER (LETTER | [0-9$])*;
QUOTED_IDENTIFIER : '"' (~'"' | '""')+ '"';

WHITESPACE : [ \t\r\n\f]+ -> skip;
LINE_COMMENT : '--' ~[\r\n]* -> skip;
COMMENT_START : '/*' -> skip, pushMode(BLOCK_COMMENT);

// A number with a letter attached, such as 0x1F or 1_000, must not become a number and an alias.
INVALID : NUMBER LETTER | .;

fragment DIGITS : [0-9]+;
fragment LETTER options { caseInsensitive = false; } : [A-Za-z_\u0080-\u{10FFFF}];

mode BLOCK_COMMENT;
NESTED_COMMENT_START : '/*' -> skip, pushMode(BLOCK_COMMENT);
COMMENT_END : '*/' -> skip, popMode;
COMMENT_TEXT : (~[*/]+ | .) -> skip;
