// The subset of PostgreSQL's syntax that Cohash runs, and its distribution clauses. Every clause
// here is bound; SyntaxErrors reports the rest of PostgreSQL's syntax as unsupported.
parser grammar SqlGrammar;

options { tokenVocab = SqlLexer; }

script : statement? (';' statement?)* EOF;

statement
    : query                                                                        # queryStatement
    | EXPLAIN (ANALYZE? VERBOSE? | '(' option (',' option)* ')') query             # explain
    | TRUNCATE TABLE? qualifiedName (',' qualifiedName)* (CASCADE | RESTRICT)?     # truncate
    | COPY qualifiedName nameList? FROM STDIN copyOptions                          # copyFrom
    | COPY (qualifiedName nameList? | '(' query ')') TO STDOUT copyOptions         # copyTo
    | CREATE temporary? TABLE (IF NOT EXISTS)? qualifiedName
      '(' tableElement (',' tableElement)* ')' distribution?                       # createTable
    | CREATE temporary? TABLE (IF NOT EXISTS)? qualifiedName nameList? AS query
      (WITH NO? DATA)? distribution?                                               # createTableAs
    | ALTER (TABLE | VIEW) (IF EXISTS)? qualifiedName alteration (',' alteration)* # alterTable
    | COMMENT ON
      ((TABLE | VIEW) qualifiedName | SCHEMA name | COLUMN name ('.' label)+)
      IS (string | NULL)                                                           # setComment
    | ANALYZE VERBOSE? (analyzedTable (',' analyzedTable)*)?                       # analyze
    | CREATE SCHEMA (IF NOT EXISTS)? (name | name? AUTHORIZATION role)             # createSchema
    | ALTER SCHEMA name
      (RENAME TO name | OWNER TO role | SET '(' name '=' optionValue ')')          # alterSchema
    | DROP SCHEMA (IF EXISTS)? name (',' name)* (CASCADE | RESTRICT)?              # dropSchema
    | CREATE (OR REPLACE)? temporary? VIEW qualifiedName nameList?
      (WITH '(' name ('=' optionValue)? ')')? AS query                             # createView
    | CREATE (OR REPLACE)? FUNCTION qualifiedName functionParameters RETURNS typeName
      functionOption* (RETURN expression)?                                         # createFunction
    | DROP FUNCTION (IF EXISTS)? qualifiedName functionParameters?
      (CASCADE | RESTRICT)?                                                        # dropFunction
    | CREATE INDEX ((IF NOT EXISTS)? name)? ON qualifiedName nameList              # createIndex
    | DROP (TABLE | VIEW) (IF EXISTS)? qualifiedName (',' qualifiedName)*
      (CASCADE | RESTRICT)?                                                        # drop
    | CREATE (ROLE | USER | GROUP) name WITH? (roleOption | memberOption)*         # createRole
    | ALTER (ROLE | USER) role WITH? roleOption*                                   # alterRole
    | ALTER (ROLE | USER) role
      (SET settingName (TO | '=') settingValue | RESET (ALL | settingName))        # setRoleDefault
    | DROP (ROLE | USER | GROUP) (IF EXISTS)? name (',' name)*                     # dropRole
    | ( GRANT groups=roleList TO members=roleList (WITH ADMIN OPTION)?
      | REVOKE (ADMIN OPTION FOR)? groups=roleList FROM members=roleList
        (CASCADE | RESTRICT)?)                                                     # changeMembers
    | ( GRANT privileges ON privilegeTarget TO roleList (WITH GRANT OPTION)?
      | REVOKE (GRANT OPTION FOR)? privileges ON privilegeTarget FROM roleList
        (CASCADE | RESTRICT)?)                                                     # changePrivileges
    | ALTER DEFAULT PRIVILEGES defaultsScope*
      ( GRANT privileges ON (TABLES | SCHEMAS) TO roleList (WITH GRANT OPTION)?
      | REVOKE (GRANT OPTION FOR)? privileges ON (TABLES | SCHEMAS) FROM roleList
        (CASCADE | RESTRICT)?)                                                     # changeDefaults
    | REASSIGN OWNED BY roleList TO role                                           # reassignOwned
    | DROP OWNED BY roleList (CASCADE | RESTRICT)?                                 # dropOwned
    | SET (SESSION CHARACTERISTICS AS)? TRANSACTION transactionModes               # setTransaction
    | SET (SESSION | LOCAL)? (TIME ZONE | ROLE | SCHEMA | settingName (TO | '='))
      settingValue                                                                 # set
    | SHOW (ALL | settingName)                                                     # show
    | RESET (ALL | settingName)                                                    # reset
    | (BEGIN (WORK | TRANSACTION)? | START TRANSACTION) transactionModes?          # begin
    | (COMMIT | END) (WORK | TRANSACTION)?                                         # commit
    | (ROLLBACK | ABORT) (WORK | TRANSACTION)? (TO SAVEPOINT? name)?               # rollback
    | SAVEPOINT name                                                               # savepoint
    | RELEASE SAVEPOINT? name                                                      # release
    | PREPARE name ('(' typeName (',' typeName)* ')')? AS query                    # prepare
    | EXECUTE name ('(' expressionList ')')?                                       # execute
    | DEALLOCATE PREPARE? (ALL | name)                                             # deallocate
    | DECLARE name INSENSITIVE? (NO? SCROLL)? CURSOR ((WITH | WITHOUT) HOLD)?
      FOR query (FOR READ ONLY)?                                                   # declare
    | (FETCH | MOVE) cursorMotion? (FROM | IN)? name                               # fetch
    | CLOSE (ALL | name)                                                           # close
    | UNLISTEN ('*' | name)                                                        # unlisten
    | DECOMMISSION NODE NUMBER                                                     # decommission
    | ALTER SYSTEM SET name ('.' name)* (TO | '=') NUMBER                          # alterSystem
    | ALTER SYSTEM (ADD | DROP) COORDINATOR NUMBER                                 # alterCoordinator
    | DISCARD ALL                                                                  # discard
    | DISCARD LOST PARTITIONS NUMBER (',' NUMBER)*                                 # discardPartitions
    | ACCEPT METADATA                                                              # acceptMetadata
    | ACCEPT PARTITIONS NUMBER (',' NUMBER)*                                       # acceptPartitions
    | BACKUP TO string                                                             # backup
    | RESTORE FROM string                                                          # restore
    | PURGE DELETED ROWS                                                           # purge
    ;

modification
    : INSERT INTO qualifiedName (AS alias=name)? nameList? query onConflict?       # insert
    | UPDATE qualifiedName (AS? alias=name)?? SET assignment (',' assignment)*
      (FROM tableReference (',' tableReference)*)? (WHERE expression)?             # update
    | DELETE FROM qualifiedName (AS? alias=name)?
      (USING tableReference (',' tableReference)*)? (WHERE expression)?            # delete
    | MERGE INTO qualifiedName (AS? alias=name)? USING tableReference ON expression
      mergeClause+                                                                 # merge
    ;

analyzedTable : qualifiedName nameList?;

functionParameters : '(' (functionParameter (',' functionParameter)*)? ')';
functionParameter : typeName | name typeName;
functionOption : AS string | LANGUAGE (name | string) | IDENTIFIER;

cursorMotion
    : NEXT | PRIOR | FIRST | LAST | FORWARD | BACKWARD | (FORWARD | BACKWARD)? ALL
    | (FORWARD | BACKWARD | ABSOLUTE | RELATIVE)? ('+' | '-')? NUMBER
    ;

onConflict
    : ON CONFLICT nameList?
      DO (NOTHING | UPDATE SET assignment (',' assignment)* (WHERE expression)?)
    ;
assignment : name '=' expression;
mergeClause
    : WHEN MATCHED (AND expression)? THEN
      (UPDATE SET assignment (',' assignment)* | DELETE | DO NOTHING)
    | WHEN NOT MATCHED (AND expression)? THEN
      (INSERT (nameList? VALUES '(' expressionList ')' | DEFAULT VALUES) | DO NOTHING)
    ;

copyOptions : WITH? ('(' option (',' option)* ')' | legacyCopyOption*);
legacyCopyOption : CSV | HEADER | BINARY | (DELIMITER | NULL | QUOTE | ESCAPE | ENCODING) AS? string;
option : label (optionValue | nameList)?;
optionValue : string | ('+' | '-')? NUMBER | TRUE | FALSE | ON | BINARY | name;

alteration
    : ADD COLUMN? (IF NOT EXISTS)? columnDefinition                                # addColumn
    | DROP COLUMN? (IF EXISTS)? name (CASCADE | RESTRICT)?                         # dropColumn
    | ALTER COLUMN? name (SET DEFAULT operand | DROP DEFAULT)                      # setDefault
    | ALTER COLUMN? name (SET | DROP) NOT NULL                                     # setNotNull
    | ALTER COLUMN? name (SET DATA)? TYPE typeName (USING expression)?             # setType
    | ADD ((CONSTRAINT name)? tableConstraint | checkConstraint)                   # addConstraint
    | DROP CONSTRAINT (IF EXISTS)? name (CASCADE | RESTRICT)?                      # dropConstraint
    | RENAME TO name                                                               # renameTable
    | SET SCHEMA name                                                              # setSchema
    | OWNER TO role                                                                # setOwner
    | RENAME COLUMN? name TO name                                                  # renameColumn
    ;

temporary : LOCAL? (TEMP | TEMPORARY);
tableElement : columnDefinition | (CONSTRAINT name)? tableConstraint | checkConstraint | likeClause;
likeClause : LIKE qualifiedName likeOption*;
likeOption : (INCLUDING | EXCLUDING) (ALL | name);
columnDefinition : name typeName ((CONSTRAINT name)? columnConstraint | checkConstraint)*;
checkConstraint : (CONSTRAINT name)? CHECK '(' expression ')';
columnConstraint : NOT NULL | NULL | DEFAULT operand | PRIMARY KEY | reference;
tableConstraint : PRIMARY KEY nameList | FOREIGN KEY nameList reference;
reference : REFERENCES qualifiedName nameList? onDelete?;
onDelete : ON DELETE (CASCADE | RESTRICT | NO ACTION);
distribution
    : DISTRIBUTED REPLICATED
    | DISTRIBUTED BY nameList (WITH '(' name '=' optionValue ')')?
    | COLOCATE WITH qualifiedName nameList onDelete?
    ;

roleOption : ENCRYPTED? PASSWORD string | ACCESS name | IDENTIFIER;
memberOption : (IN (ROLE | GROUP) | ROLE | USER | ADMIN) roleList;
roleList : role (',' role)*;
role : name | CURRENT_USER | CURRENT_ROLE | SESSION_USER;

privileges : privilege (',' privilege)*;
privilege : (ALL PRIVILEGES? | SELECT | REFERENCES | CREATE | name) nameList?;
privilegeTarget
    : (ALL TABLES IN)? SCHEMA name (',' name)*
    | DATABASE name
    | TABLE? qualifiedName (',' qualifiedName)*
    ;
defaultsScope : FOR (ROLE | USER) roleList | IN SCHEMA name (',' name)*;

settingName : TIME ZONE | TRANSACTION ISOLATION LEVEL | SESSION AUTHORIZATION | name ('.' name)*;
settingValue : DEFAULT | optionValue (',' optionValue)*;
transactionModes : transactionMode (','? transactionMode)*;
transactionMode
    : ISOLATION LEVEL (READ (COMMITTED | UNCOMMITTED) | REPEATABLE READ | SERIALIZABLE)
    | READ (ONLY | WRITE)
    | NOT? DEFERRABLE
    ;

// Queries

// A modification shares this rule, so that prediction need not look past a WITH clause.
query
    : (WITH RECURSIVE? commonTable (',' commonTable)*)?
      (queryBody orderBy? (limit offset? | offset limit?)? | modification)
    ;
commonTable : name nameList? AS (NOT? MATERIALIZED)? '(' query ')';
queryBody
    : SELECT (ALL | DISTINCT (ON '(' distinctOn=expressionList ')')?)? selectItem (',' selectItem)*
      (INTO temporary? TABLE? qualifiedName)?
      (FROM tableReference (',' tableReference)*)? (WHERE where=expression)?
      (GROUP BY groupingItem (',' groupingItem)*)? (HAVING having=expression)?
      (WINDOW namedWindow (',' namedWindow)*)?                                     # select
    | VALUES '(' expressionList ')' (',' '(' expressionList ')')*                  # values
    | TABLE qualifiedName                                                          # wholeTable
    | '(' query ')'                                                                # nestedQuery
    | queryBody operator=INTERSECT (ALL | DISTINCT)? queryBody                     # setOperation
    | queryBody operator=(UNION | EXCEPT) (ALL | DISTINCT)? queryBody              # setOperation
    ;
selectItem : '*' | expression (AS label | name)?;
groupingItem
    : '(' ')'
    | (ROLLUP | CUBE) '(' expressionList ')'
    | GROUPING SETS '(' groupingItem (',' groupingItem)* ')'
    | expression
    ;
namedWindow : name AS window;
orderBy : ORDER BY sortItem (',' sortItem)*;
sortItem : expression (ASC | DESC)? (NULLS (FIRST | LAST))?;
limit : LIMIT (ALL | expression) | FETCH (FIRST | NEXT) expression? (ROW | ROWS) ONLY;
offset : OFFSET expression (ROW | ROWS)?;

// The right side of a join is itself a join only if an ON or USING of its own follows it.
tableReference : tablePrimary join*;
join
    : (CROSS | NATURAL joinKind?) JOIN tablePrimary
    | joinKind? JOIN tablePrimary join* (ON expression | USING nameList)
    ;
joinKind : INNER | (LEFT | RIGHT | FULL) OUTER?;
tablePrimary
    : ( LATERAL? '(' query ')'
      | '(' tableReference ')'
      | LATERAL? functionCall (WITH ORDINALITY)?
      | ONLY? qualifiedName
      ) (AS? alias=name nameList?)? tableSample?
    ;
tableSample : TABLESAMPLE name '(' percent=expression ')' (REPEATABLE '(' seed=expression ')')?;

// Expressions. The alternatives of these two rules are in PostgreSQL's order of precedence.

expression
    : operand                                                                      # plainOperand
    | expression OVERLAPS operand                                                  # overlaps
    | expression NOT? BETWEEN SYMMETRIC? operand AND operand                       # between
    | expression NOT? IN '(' (query | expressionList) ')'                          # in
    | expression (NOT? (LIKE | ILIKE) | symbol) (ANY | SOME | ALL)
      '(' (query | expression) ')'                                                 # quantified
    | expression NOT? (LIKE | ILIKE | SIMILAR TO) operand (ESCAPE operand)?        # like
    | expression comparisonSymbol expression                                       # comparison
    | expression (IS NOT? (NULL | TRUE | FALSE | UNKNOWN) | ISNULL | NOTNULL)      # test
    | expression IS NOT? DISTINCT FROM expression                                  # distinctTest
    | NOT expression                                                               # not
    | expression operator=AND expression                                           # connective
    | expression operator=OR expression                                            # connective
    ;

operand
    : primary                                                                      # plainPrimary
    | operand '[' expression ']'                                                   # subscript
    | operand '[' lower=expression? ':' upper=expression? ']'                      # slice
    | operand '::' typeName                                                        # postfixCast
    | operator=('+' | '-') operand                                                 # sign
    | operand COLLATE (label '.')? label                                           # collate
    | operand AT TIME ZONE operand                                                 # atTimeZone
    | operand operator='^' operand                                                 # arithmetic
    | operand operator=('*' | '/' | '%') operand                                   # arithmetic
    | operand operator=('+' | '-') operand                                         # arithmetic
    | operand otherSymbol operand                                                  # infixOperation
    | otherSymbol operand                                                          # prefixOperation
    ;

primary
    : NUMBER                                                                       # numberLiteral
    | string                                                                       # stringLiteral
    | (TRUE | FALSE | NULL | DEFAULT)                                              # keywordLiteral
    | PARAMETER                                                                    # parameter
    | INTERVAL string intervalUnit?                                                # intervalLiteral
    | baseType string                                                              # typedLiteral
    | (CURRENT_DATE | CURRENT_TIMESTAMP | LOCALTIME | LOCALTIMESTAMP | CURRENT_USER | CURRENT_ROLE
      | SESSION_USER | USER | CURRENT_CATALOG | CURRENT_SCHEMA ('(' ')')?)         # sessionValue
    | CASE value=expression? (WHEN conditions+=expression THEN results+=expression)+
      (ELSE otherwise=expression)? END                                             # case
    | CAST '(' expression AS typeName ')'                                          # cast
    | EXISTS '(' query ')'                                                         # exists
    | ARRAY ('(' query ')' | '[' expressionList? ']')                              # array
    | EXTRACT '(' (name | string) FROM expression ')'                              # extract
    | POSITION '(' operand IN operand ')'                                          # position
    | TRIM '(' (BOTH | LEADING | TRAILING)? (characters=expression? FROM)?
      expressionList ')'                                                           # trim
    | SUBSTRING '(' expression (FROM from=expression)? (FOR count=expression)? ')' # substring
    | '(' query ')'                                                                # scalarSubquery
    | ROW? '(' expressionList ')' ('.' label)?                                     # parenthesized
    | functionCall                                                                 # call
    | name ('.' label)* ('.' star='*')?                                            # columnReference
    ;

functionCall
    : (schema=name '.')? (function=name | LEFT | RIGHT)
      '(' (star='*' | (ALL | DISTINCT)? argument (',' argument)* argumentOrder=orderBy?)? ')'
      (WITHIN GROUP '(' groupOrder=orderBy ')')? (FILTER '(' WHERE filter=expression ')')?
      (OVER (windowName=name | window))?
    ;
argument : (name ('=>' | ':='))? expression;
window
    : '(' name?? (PARTITION BY expressionList)? orderBy?
      (unit=(ROWS | RANGE | GROUPS) (BETWEEN frameBound AND frameBound | frameBound))? ')'
    ;
frameBound : CURRENT ROW | (UNBOUNDED | expression) (PRECEDING | FOLLOWING);

expressionList : expression (',' expression)*;
comparisonSymbol : '=' | '<>' | '!=' | '<' | '<=' | '>' | '>=';
otherSymbol : OPERATOR_SYMBOL | OPERATOR '(' (name '.')? symbol ')';
symbol : comparisonSymbol | '+' | '-' | '*' | '/' | '%' | '^' | otherSymbol;
intervalUnit : YEAR | MONTH | DAY | HOUR | MINUTE | SECOND;
string : STRING | ESCAPE_STRING | DOLLAR_STRING;

typeName : baseType ('[' ']')?;
baseType
    : DOUBLE PRECISION
    | INTERVAL intervalUnit // Refused. Without this alternative, the unit would become an alias.
    | (CHARACTER | CHAR) VARYING? typeModifiers?
    | (TIMESTAMP | TIME) typeModifiers? ((WITH | WITHOUT) TIME ZONE)?
    | (name '.')? name typeModifiers?
    ;
typeModifiers : '(' NUMBER (',' NUMBER)* ')';

// Names

qualifiedName : name ('.' label ('.' label)?)?;
nameList : '(' name (',' name)* ')';
name : IDENTIFIER | QUOTED_IDENTIFIER | unreservedKeyword;
label : name | reservedKeyword;

unreservedKeyword
    : ABORT | ACCESS | ADD | ALTER | AT | BEGIN | BETWEEN | BY | CASCADE | CHAR | CHARACTER
    | CHARACTERISTICS | COLOCATE | COMMIT | COMMITTED | CONFLICT | COPY | CSV | CUBE | CURRENT
    | DAY | DEALLOCATE | DECOMMISSION | DELETE | DELIMITER | DISCARD | DISTRIBUTED | DOUBLE
    | DROP | ENCODING | ENCRYPTED | ESCAPE | EXISTS | EXPLAIN | EXTRACT | FILTER | FIRST
    | FOLLOWING | GROUPING | GROUPS | HEADER | HOUR | IF | INSERT | INTERVAL | ISOLATION | KEY
    | LAST | LEVEL | LOCAL | MATERIALIZED | MINUTE | MONTH | NEXT | NODE | NOTHING
    | NULLS | OPERATOR | ORDINALITY | OVER | PARTITION | PASSWORD | POSITION | PRECEDING
    | PRECISION | PREPARE | QUOTE | RANGE | READ | RECURSIVE | RELEASE | REPEATABLE | REPLACE
    | REPLICATED | RESET | RESTRICT | ROLE | ROLLBACK | ROLLUP | ROW | ROWS | SAVEPOINT
    | SECOND | SERIALIZABLE | SESSION | SET | SETS | SHOW | START | STDIN | STDOUT | SUBSTRING
    | TEMP | TEMPORARY | TIME | TIMESTAMP | TRANSACTION | TRIM | UNBOUNDED | UNCOMMITTED
    | UNKNOWN | UPDATE | VALUES | VARYING | VIEW | WITHIN | WITHOUT | WORK | WRITE | YEAR
    | SYSTEM | COORDINATOR
    | ZONE | ACCEPT | METADATA | LOST | PARTITIONS | BACKUP | RESTORE | PURGE | DELETED
    | ACTION | NO | RENAME | TRUNCATE | ABSOLUTE | BACKWARD | CLOSE | CURSOR | DECLARE | FORWARD
    | HOLD | INDEX | INSENSITIVE | MOVE | PRIOR | RELATIVE | SCROLL | UNLISTEN
    | ADMIN | OPTION | REVOKE | SCHEMA | DATABASE | OWNED | OWNER | PRIVILEGES | REASSIGN
    | SCHEMAS | TABLES | MATCHED | MERGE | COMMENT | DATA | EXCLUDING | INCLUDING | EXECUTE
    | FUNCTION | LANGUAGE | RETURN | RETURNS | TYPE
    ;

reservedKeyword
    : ALL | ANALYZE | AND | ANY | ARRAY | AS | ASC | ASYMMETRIC | AUTHORIZATION | BINARY
    | BOTH | CASE | CAST | CHECK | COLLATE | COLLATION | COLUMN | CONCURRENTLY | CONSTRAINT
    | CREATE | CROSS | CURRENT_CATALOG | CURRENT_DATE | CURRENT_ROLE | CURRENT_SCHEMA
    | CURRENT_TIME | CURRENT_TIMESTAMP | CURRENT_USER | DEFAULT | DEFERRABLE | DESC | DISTINCT
    | DO | ELSE | END | EXCEPT | FALSE | FETCH | FOR | FOREIGN | FREEZE | FROM | FULL | GRANT
    | GROUP | HAVING | ILIKE | IN | INITIALLY | INNER | INTERSECT | INTO | IS | ISNULL | JOIN
    | LATERAL | LEADING | LEFT | LIKE | LIMIT | LOCALTIME | LOCALTIMESTAMP | NATURAL | NOT
    | NOTNULL | NULL | OFFSET | ON | ONLY | OR | ORDER | OUTER | OVERLAPS | PLACING | PRIMARY
    | REFERENCES | RETURNING | RIGHT | SELECT | SESSION_USER | SIMILAR | SOME | SYMMETRIC
    | TABLE | TABLESAMPLE | THEN | TO | TRAILING | TRUE | UNION | UNIQUE | USER | USING
    | VARIADIC | VERBOSE | WHEN | WHERE | WINDOW | WITH
    ;
