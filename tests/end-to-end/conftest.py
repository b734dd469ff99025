"""Lets `pytest -n N --dist loadgroup` run these tests side by side."""

import pytest

# These have the longest groups, so they start first.
LONG = ("test_docs", "test_dist", "test_game", "test_resize")


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items: list[pytest.Function]) -> None:
    """Tests that share a cluster run in one process, in the order in which they are written."""
    items.sort(key=lambda item: item.path.stem not in LONG)
    for item in items:
        fixtures = item._fixtureinfo.name2fixturedefs
        shared = sorted(name for name, found in fixtures.items() if found[-1].scope == "module")
        if "command" in shared:
            shared.append(str(item.callspec.params["command"]))
        if shared:
            item.add_marker(pytest.mark.xdist_group("-".join([item.path.stem, *shared])))
