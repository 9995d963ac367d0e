"""Converts a satellite catalog to a scenario."""
