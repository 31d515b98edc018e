"""Fails if two C++ files define a type with the same qualified name.

The linker merges the inline members of such types without a diagnostic, and inlining can hide the result.
Usage: check_type_names.py FILE...    The files are formatted by clang-format, which indents no namespace.
"""

import re
import sys
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

NAMESPACE_START = re.compile(r"namespace ?([\w: ]*) \{$")
# A declaration has a semicolon before any brace.
TYPE_DEFINITION = re.compile(
    r"(?:class|struct|union|enum(?: class)?) (?:\[\[\w+\]\] )?(\w+)(?: final)?(?: : [^;{]*)?(?: ?\{|$)")


def list_qualified_type_names(path: Path) -> Iterator[str]:
    """Yields the types at namespace scope, except for those in anonymous namespaces."""
    namespaces = []
    for line in path.read_text().splitlines():
        if match := NAMESPACE_START.match(line):
            namespaces.append(match[1])
        elif line.startswith("}  // namespace"):
            namespaces.pop()
        elif (match := TYPE_DEFINITION.match(line)) and all(namespaces):
            yield "::".join([*namespaces, match[1]])


def main() -> None:
    paths_by_name = defaultdict(set)
    for argument in sys.argv[1:]:
        for name in list_qualified_type_names(Path(argument)):
            paths_by_name[name].add(argument)
    errors = [f"{name} is defined in {' and '.join(sorted(paths))}"
              for name, paths in paths_by_name.items() if len(paths) > 1]
    sys.exit("\n".join(errors) or None)


if __name__ == "__main__":
    main()
