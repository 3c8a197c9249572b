"""What a search asks for, and the pages of a search and of a scan."""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from typing import Any, TypeAlias, TypedDict

from ._errors import Invalid
from ._types import Json, Marks, Page, Value, encode, expect, parse_entities, parse_marks


class Filter(TypedDict, total=False):
    """What one attribute must meet. `any_of` needs it to be indexed, and the others ordered."""

    any_of: Iterable[Value]
    less_than: int | float | str
    at_most: int | float | str
    greater_than: int | float | str
    at_least: int | float | str


Where: TypeAlias = Mapping[str, Value | Filter]


@dataclass(frozen=True)
class EntityPage(Page[str]):
    """One page of a search or a scan. Its items are keys."""

    values: dict[str, dict[str, Value]]
    """By key: the `attributes` that a search named, or all that a scan found."""
    count: int | None
    """The hits of all pages, if the search asked for that."""
    marks: dict[str, Marks] = field(default_factory=dict)
    """By key, for the entities that have any."""


def encode_where(where: Where | None) -> Json:
    def operand(word: str, given: Any) -> Any:
        if word != "any_of":
            return encode(given)
        if isinstance(given, str | bytes) or not isinstance(given, Iterable):
            raise Invalid("`any_of` takes a list of values")
        return [encode(value) for value in given]

    def condition(wanted: Value | Filter) -> Any:
        if isinstance(wanted, Mapping):
            return {word: operand(word, given) for word, given in wanted.items()}
        return encode(wanted)

    tests = {} if where is None else expect(where, Mapping, "`where`")
    return {expect(name, str, "an attribute's name"): condition(it) for name, it in tests.items()}


def parse_hits(json: Json, earlier_count: int | None) -> EntityPage:
    cells = {"entities": json.get("values", {})}
    values, marks = parse_entities(cells), parse_marks(cells)
    count = json.get("count", earlier_count)
    return EntityPage(json["position"], json["entities"], json["next_page"], values, count, marks)


def parse_scan(json: Json) -> EntityPage:
    values, marks = parse_entities(json), parse_marks(json)
    page = json["position"], list(values), json["next_page"]
    return EntityPage(*page, values, None, marks, redacted="redacted" in json)
