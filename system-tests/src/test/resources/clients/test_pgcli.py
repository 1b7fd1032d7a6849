import os
import sys
import tempfile
import unittest

import pexpect
from pgcli.completion_refresher import CompletionRefresher
from pgcli.pgcompleter import PGCompleter
from pgcli.pgexecute import PGExecute
from pgspecial.main import PGSpecial
from prompt_toolkit.document import Document

from support import REVENUE_QUERY, SAMPLE_STATEMENT, URL, URL_PARTS


class PgcliTest(unittest.TestCase):
    def setUp(self):
        self.executor = PGExecute("cohash", URL_PARTS.username, URL_PARTS.password, URL_PARTS.hostname, URL_PARTS.port)
        self.addCleanup(self.executor.conn.close)

    def test_completes_a_column_name(self):
        completer = PGCompleter(pgspecial=PGSpecial())
        for refresh_completions in CompletionRefresher.refreshers.values():
            refresh_completions(completer, self.executor)
        completions = completer.get_completions(Document("SELECT * FROM sales WHERE amo"), None)
        self.assertIn("amount", [completion.text for completion in completions])

    def test_describes_objects(self):
        expected_texts = {
            r"\d+ sales": "sales_pkey",
            r"\dt+": "sales",
            r"\di": "sales_pkey",
            r"\dv": "Owner",
            r"\df": "Result data type",
            r"\dn": "public",
            r"\du": "admin",
            r"\l": "cohash",
        }
        for command, expected in expected_texts.items():
            with self.subTest(command):
                [(_, rows, headers, status)] = PGSpecial().execute(self.executor.conn.cursor(), command)
                self.assertIn(expected, str([list(rows), headers, status]))

    def test_shows_the_label_in_a_terminal(self):
        with (
            tempfile.TemporaryDirectory() as home_directory,
            pexpect.spawn(
                sys.executable,
                ["-m", "pgcli", URL],
                env={
                    **os.environ,
                    "XDG_CONFIG_HOME": home_directory,
                    "PAGER": "cat",
                    "PROMPT_TOOLKIT_NO_CPR": "1",
                },
                dimensions=(50, 300),
                timeout=120,
            ) as terminal,
        ):
            terminal.expect("cohash>")
            terminal.send(f"{SAMPLE_STATEMENT}; {REVENUE_QUERY}\r")
            terminal.expect(r"north .*\| approximate")
