"""Tests that run.py hides no failure."""

import unittest

from run import classify_result

TRACEBACK = "Traceback (most recent call last):\n  ...\nTimeoutError: the cluster did not start\n"


class ClassifyResultTest(unittest.TestCase):
    def test_open_bug_is_expected_only_after_a_reported_observation(self) -> None:
        self.assertEqual(classify_result(1, "99 of 100 rows\n", is_open_bug=True), "expected failure")
        self.assertEqual(classify_result(1, "99 of 100 rows\n", is_open_bug=False), "failed")
        for exit_code, output in ((1, TRACEBACK), (None, ""), (-9, ""), (3, "")):
            self.assertEqual(classify_result(exit_code, output, is_open_bug=True), "failed")

    def test_script_is_skipped_only_if_it_says_so(self) -> None:
        self.assertEqual(classify_result(2, "not tested: no batch committed\n", is_open_bug=False), "skipped")
        self.assertEqual(classify_result(2, "python3: can't open file 'a.py'\n", is_open_bug=True), "failed")
        self.assertEqual(classify_result(2, "not tested: no batch\n" + TRACEBACK, is_open_bug=True), "failed")
