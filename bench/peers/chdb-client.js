// Runs each line of the input on an embedded ClickHouse that is stored in the directory argv[2],
// with argv[3] threads. Prints its rows, its time in milliseconds and an empty line.
const readline = require('node:readline');
const { Session } = require('chdb');

const session = new Session(process.argv[2]);
session.query(`SET max_threads = ${process.argv[3]}, output_format_decimal_trailing_zeros = 1`);
readline.createInterface({ input: process.stdin }).on('line', (sql) => {
  const startMillis = performance.now();
  const rows = session.query(sql, 'TabSeparated');
  console.log(`${rows}${performance.now() - startMillis}\n`);
});
