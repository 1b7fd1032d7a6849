"""Measures the coverage of single-value queries on a running cluster, with cohash.sample_percent.

Usage: measure-cluster-coverage.py URL QUERY_FILE DRAW_COUNT PERCENT,... QUERY_NUMBER,...
A query below 95% is extended to 1,000 draws. Prints the coverage and the draw count of each percent.
"""
import subprocess
import sys
from pathlib import Path

url, query_file, draw_count, percents, query_numbers = sys.argv[1:]
queries = Path(query_file).read_text().splitlines()


def run_script(script):
    script = "SET client_min_messages = error; SET cohash.deadline = '30s';\n" + script
    command = ["psql", url, "-XqAt", "-v", "ON_ERROR_STOP=1"]
    output = subprocess.run(command, input=script, text=True, stdout=subprocess.PIPE, check=True)
    return [line.split("|") for line in output.stdout.splitlines()]


def draw_coverages(query, percent, count, truth):
    rows = run_script(f"SET cohash.sample_percent = {percent};\n" + query * count)
    tolerance = 1e-9 * abs(truth)
    return [float(row[1] or "-inf") - tolerance <= truth <= float(row[2] or "inf") + tolerance for row in rows]


for query_number in query_numbers.split(","):
    query = queries[int(query_number) - 1] + "\n"
    truth = float(run_script("SET cohash.answer_mode = exact;\n" + query)[0][0])
    figures = []
    for percent in percents.split(","):
        coverages = draw_coverages(query, percent, int(draw_count), truth)
        if sum(coverages) < 0.95 * len(coverages):
            coverages += draw_coverages(query, percent, 1000 - len(coverages), truth)
        figures.append(f"{percent}%: {100 * sum(coverages) / len(coverages):.1f} ({len(coverages)})")
    print(query_number, *figures, sep="\t", flush=True)
