# An increment dropped the cast that was written around it

Area: fast-paths. Kind: wrong. Outcome: fixed.

Shown by `fast-paths/increment_drops_cast.py`. The planner took any outer cast for the column's own, whose range the guards keep. Only a
cast to the column's very type is now left to them. Any other takes the ordinary path.

Test: `alone/shortcuts.txt`.
