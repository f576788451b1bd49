"""The client protocol's JSON Schema: `python -m entlink.client.schema` prints it."""

import json
import sys

import msgspec

from entlink.wire import client_messages as wire


def render() -> str:
    (request, event), definitions = msgspec.json.schema_components([wire.Request, wire.Event])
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
