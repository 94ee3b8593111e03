"""Judges cheap sensors by their hours: who is silent, who has drifted, and what the air really was."""
