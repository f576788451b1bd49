"""Each field of a link's order is changed from one module only."""

import ast
from collections import defaultdict
from pathlib import Path

import entlink
from entlink.link.order import LinkOrder

SOURCE = Path(entlink.__file__).parent


def fields_written(path):
    own = "self" if path == SOURCE / "link/order.py" else "order"
    for node in ast.walk(ast.parse(path.read_text())):
        is_write = isinstance(node, ast.Attribute) and isinstance(node.ctx, ast.Store)
        if is_write and isinstance(node.value, ast.Name) and node.value.id == own:
            yield node.attr


def test_no_field_has_two_writers():
    writers = defaultdict(set)
    for path in (*SOURCE.glob("link/**/*.py"), *SOURCE.glob("node/**/*.py")):
        for name in set(fields_written(path)) & set(LinkOrder.__struct_fields__):
            writers[name].add(str(path.relative_to(SOURCE)))
    assert writers["expires"] == {"link/history/deadlines.py"}
    assert {name: paths for name, paths in writers.items() if len(paths) > 1} == {}
