"""The main job on many machines, each of which records itself, and the table that is made of their records."""
