"""Expected text, in which `...` stands for anything."""

import re


def matches(expected: str, actual: str) -> bool:
    """A `...` stays within its line, unless it is the whole line."""
    lines = [".*".join(map(re.escape, line.split("..."))) for line in expected.split("\n")]
    pattern = "".join(r"(?:.*\n)*?" if line == ".*" else line + r"\n" for line in lines)
    return re.fullmatch(pattern, actual + "\n") is not None
