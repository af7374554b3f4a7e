"""The generator behind `benchmarks/neighbours`."""
