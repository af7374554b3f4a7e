"""The programs that make a case's load. A case names one as its `driver`."""
