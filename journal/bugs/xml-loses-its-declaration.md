# An xml value loses its declaration when it is stored

Area: statements. Kind: wrong. Outcome: left.

Newly found, in going through what the documents listed as different. PostgreSQL keeps `<?xml version="1.0"
encoding="UTF-8"?>`, leaves it out when it shows the value, and gives it back in a cast to text. Here it is
left out on the way in, so the cast lacks it too.

An `xml` is held as a plain text, and printing goes by the value and not by the type, so there is no place to
tell showing from casting. That needs a kind of value of its own, which other nodes and stored expressions
must know too. Refusing would turn away nearly every real document.

`tests/known-issues/statements/xml_loses_its_declaration.py` shows it.
