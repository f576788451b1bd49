"""Admission and scheduling for one link."""
