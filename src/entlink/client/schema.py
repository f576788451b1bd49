"""The client protocol's JSON Schema: `python -m entlink.client.schema` prints it.

A type or a field is described by its docstring, or else in schema.toml.
"""

import ast
import inspect
import json
import sys
import tomllib
from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path

import msgspec

from entlink.wire import client_messages as wire

TEXTS = Path(__file__).with_suffix(".toml")


def _docstrings(struct: type) -> Iterator[tuple[str, str]]:
    """Python drops the docstrings of fields, so they are read from the source."""
    for base in reversed(struct.__mro__[: struct.__mro__.index(msgspec.Struct)]):
        for node in ast.walk(ast.parse(inspect.getsource(base))):
            for lines in pairwise(node.body if isinstance(node, ast.ClassDef) else ()):
                match lines:
                    case ast.AnnAssign(ast.Name(name)), ast.Expr(ast.Constant(str(text))):
                        yield name, text


def _structs(info: object) -> Iterator[type]:
    if isinstance(info, msgspec.inspect.StructType):
        yield info.cls
    parts = msgspec.structs.astuple(info) if isinstance(info, msgspec.Struct) else info
    for part in parts if isinstance(parts, tuple) else ():
        yield from _structs(part)


def render() -> str:
    (request, event), definitions = msgspec.json.schema_components([wire.Request, wire.Event])
    texts = tomllib.loads(TEXTS.read_text(encoding="utf-8"))
    for struct in set(_structs(msgspec.inspect.multi_type_info([wire.Request, wire.Event]))):
        known = texts["any"] | texts.get(struct.__name__, {}) | dict(_docstrings(struct))
        definition = definitions[struct.__name__]
        for name, part in [("self", definition), *definition["properties"].items()]:
            if text := part.get("description") or known.get(name):
                part["description"] = " ".join(text.split())
    schema = {
        "$schema": "https://json-schema.org/draft/2020-12/schema",
        "title": f"One line of the entlink client protocol, version {wire.VERSION}",
        "anyOf": [{"$ref": "#/$defs/Request"}, {"$ref": "#/$defs/Event"}],
        "$defs": {"Request": request, "Event": event, **definitions},
    }
    # Python's end-of-text anchor is spelt `$` in the regular expressions of JSON Schema.
    return json.dumps(schema, indent=1, ensure_ascii=False).replace('\\\\Z"', '$"') + "\n"


if __name__ == "__main__":
    sys.stdout.write(render())
