"""Marks the test of a bug that `docs/internals/open-bugs.md` lists."""

import pytest


def open_bug(slug: str, says: str, kind: type[Exception] = AssertionError) -> pytest.MarkDecorator:
    """The test must fail, and with this error."""
    return pytest.mark.xfail(strict=True, reason=slug, raises=pytest.RaisesExc(kind, match=says))
