"""Seeded random tables, saved in every form, keep their values through an import and an export."""

import csv
import io
import json
from pathlib import Path
from random import Random
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from test_misread_files import Entities, Importer, alone, load, own_folders  # noqa: F401

WORDS = ["Oslo", "id", "NA", "§", "±5", '"', '6"', ",", ";", "|", "\t", " ", "\n", "1,250", "007"]
CELLS = [
    lambda draw: draw.randrange(-999, 1000),
    lambda draw: draw.randrange(100_000),
    lambda draw: draw.randrange(-(2**63), 2**63),
    lambda draw: draw.randrange(1000, 100_000) / 1000,
    lambda draw: draw.randrange(-(10**6), 10**6) / 100,
    lambda draw: draw.uniform(-1, 1) * 10.0 ** draw.randrange(-30, 30),
    lambda draw: draw.random() < 0.5,
    lambda draw: draw.choice(['"', '"fragile', 'pipe 6"', "plain"]),
    lambda draw: "".join(draw.sample([*draw.choices(WORDS, k=3), "x"], 4)),
]
ENCODINGS: dict[str, list[str]] = {"utf-8": [], "utf-8-sig": [], "utf-16": []} | {
    name: [f"--encoding={name}"] for name in ["windows-1252", "shift_jis", "utf-16be"]
}


def random_table(draw: Random, is_mixed: bool = False) -> Entities:
    columns = {f"c{nth}": draw.choice(CELLS) for nth in range(draw.randint(1, 4))}
    return {
        f"k§{nth}": {
            name: (draw.choice(CELLS) if is_mixed else cell)(draw)
            for name, cell in columns.items()
            if name == "c0" or draw.random() < 0.8
        }
        for nth in range(draw.randint(1, 6))
    }


def typed(entities: Entities) -> Entities:
    return {key: {name: repr(it) for name, it in row.items()} for key, row in entities.items()}


def check_both_ways(importer: Importer, table: Entities, file: Path, *options: str) -> None:
    assert typed(importer(file, *options)) == typed(table), importer.said
    assert typed(importer.again(importer.export())) == typed(table), importer.said


@pytest.mark.parametrize("seed", range(150))
def test_csv_gives_the_same_values_or_names_what_differs(load: Importer, seed: int) -> None:  # noqa: F811
    draw = Random(seed)
    table, file = random_table(draw), Path("a.csv")
    names = ["id", *sorted({name for row in table.values() for name in row})]
    draw.shuffle(names)
    delimiter, ending = draw.choice(",;\t|"), draw.choice(["\n", "\r\n"])
    mark, grouping = draw.choice(["point", "comma"]), draw.choice(["", ","])
    encoding = draw.choice(list(ENCODINGS))

    def spelled(value: Any) -> str:
        if isinstance(value, str | bool):
            return str(value)
        text = format(value, grouping)
        return text.translate(str.maketrans(".,", ",.")) if mark == "comma" else text

    rows = [[spelled(({"id": k} | it).get(name, "")) for name in names] for k, it in table.items()]
    is_plain = not any({delimiter, "\n"} & set(cell) for row in rows for cell in row)
    quotes = draw.choice(["text", "enclose"]) if is_plain else "enclose"
    title = draw.choice([[], [], [["Loads"]], [["Sorted by", "id"], []]])
    text = io.StringIO()
    if quotes == "text":
        text.writelines(delimiter.join(row) + ending for row in [*title, names, *rows])
    else:
        quoting: Any = draw.choice([csv.QUOTE_MINIMAL, csv.QUOTE_ALL])
        writer = csv.writer(text, delimiter=delimiter, lineterminator=ending, quoting=quoting)
        writer.writerows([*title, names, *rows])
    file.write_bytes(text.getvalue().encode(encoding))

    found = typed(load(file, *ENCODINGS[encoding]))
    assert set(found) <= set(table)
    assert set(found) == set(table) or (load.status == 1 and "a.csv" in load.said)
    for key, row in found.items():
        for name, _ in row.items() ^ typed(table)[key].items():
            is_noted = f'column "{name}"' in load.said
            # Nothing tells a whole cell in quotes from one that its writer has enclosed.
            cell = spelled(table[key].get(name, ""))
            assert is_noted or (quotes == "text" and cell[0] == cell.rstrip()[-1] == '"')

    told = [f"--decimal={mark}", f"--quotes={quotes}", f"--header-line={len(title) + 1}"]
    check_both_ways(load, table, file, *ENCODINGS[encoding], *told)


@pytest.mark.parametrize("seed", range(25))
def test_json_lines_give_the_same_values(load: Importer, seed: int) -> None:  # noqa: F811
    draw = Random(seed)
    table, encoding = random_table(draw, is_mixed=True), draw.choice(list(ENCODINGS))
    lines = [json.dumps({"id": key} | row, ensure_ascii=False) for key, row in table.items()]
    Path("a.jsonl").write_bytes("\n".join(lines).encode(encoding))
    check_both_ways(load, table, Path("a.jsonl"), *ENCODINGS[encoding])


@pytest.mark.parametrize("seed", range(25))
def test_parquet_gives_the_same_values(load: Importer, seed: int) -> None:  # noqa: F811
    draw = Random(seed)
    table = random_table(draw)
    columns = {f"c{nth}": [row.get(f"c{nth}") for row in table.values()] for nth in range(4)}
    layout = {"row_group_size": draw.randint(1, 6), "use_dictionary": draw.random() < 0.5}
    pq.write_table(pa.table(columns | {"id": list(table)}), "a.parquet", **layout)
    check_both_ways(load, table, Path("a.parquet"))
