"""The parts of hosts.py."""
