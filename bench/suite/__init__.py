"""The cases, peers and table of bench/compare.py."""
