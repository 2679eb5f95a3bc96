"""Starts real clusters and front ends for the system tests, and injects faults into them."""
