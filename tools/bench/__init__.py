"""`./run bench` and `./run demo`. To add a benchmark, add a row to benchmarks.py."""
