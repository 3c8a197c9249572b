"""Files that are easily misread import to the right values, or are refused with nothing written."""

import csv
import io
import json
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import timedelta
from pathlib import Path
from typing import Any

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import BINARY, PATIENCE, Cluster
from test_transfer import own_folders, values  # noqa: F401

Entities = dict[str, dict[str, Any]]


@dataclass
class Importer:
    cluster: Cluster
    prefix: str
    runs: int = 0
    status: int = 0
    said: str = ""

    def __call__(self, file: str | bytes | Path | pa.Table, *options: str) -> Entities:
        """Imports a path, a CSV file's contents or a table under a new prefix. The key is `id`."""
        if isinstance(file, pa.Table):
            pq.write_table(file, file := Path("a.parquet"))
        elif not isinstance(file, Path):
            Path("a.csv").write_bytes(file.encode() if isinstance(file, str) else file)
            file = Path("a.csv")
        self.runs += 1
        key = [] if any(it.startswith("--key") for it in options) else ["--key=id"]
        words = [BINARY, "import", file, *options, *key, "--cluster", self.cluster.file]
        command = [*map(str, words), f"--prefix={self.last}"]
        done = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE)
        self.status, self.said = done.returncode, done.stderr
        return values(self.cluster, self.last)

    @property
    def last(self) -> str:
        return f"{self.prefix}{self.runs}/"

    def export(self) -> Path:
        """Of the last import."""
        done = self.cluster.run("export", f"--to=out-{self.runs}", f"--prefix={self.last}")
        return Path(done["file"])

    def again(self, export: Path | pa.Table, *options: str) -> Entities:
        found = self(export, "--key=entity", *options)
        return {key.removeprefix(self.prefix).split("/", 1)[1]: it for key, it in found.items()}


@pytest.fixture(scope="module")
def alone(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with Cluster.alone(tmp_path_factory.mktemp("alone")) as cluster:
        yield cluster


@pytest.fixture
def load(alone: Cluster, own: str) -> Importer:
    return Importer(alone, own)


@pytest.mark.parametrize("delimiter", ["\t", ";", "|", ","])
@pytest.mark.parametrize("kg", ["1.250", "1,250"])
def test_no_other_column_says_what_a_doubtful_mark_means(
    load: Importer, delimiter: str, kg: str
) -> None:
    for other in ["14.30", "3,4", "1.234,50", "x"]:
        text = f'id~kg~other\na~"{kg}"~"{other}"\nb~900~\n'.replace("~", delimiter)
        is_plain_csv = delimiter == "," and "," not in kg + other
        assert load(text)["a"]["kg"] == (1.25 if is_plain_csv else kg)
        assert 'column "kg"' in load.said and "--decimal" in load.said
    for name, mark in [("point", "."), ("comma", ",")]:
        assert load(text, f"--decimal={name}")["a"]["kg"] == (1.25 if mark in kg else 1250)


def test_nor_does_another_file(load: Importer) -> None:
    Path("b.csv").write_text("id,kg\nb,1.5\n")
    assert load("id;kg\na;1.250\n", "b.csv")["a"] == {"kg": "1.250"}


DITTOS = 'id\tport\tkg\na\t"\t1\nb\tOslo\t2\nc\t"\t3\n'
REFUSED = {
    "ditto": (DITTOS, "lines 2 to 4"),
    "ditto-between-commas": (DITTOS.replace("\t", ","), "--quotes"),
    "ditto-in-the-last-column": ('id|size\r\na|"big\r\nb|6"\r\n', "--quotes"),
    "joined": ("id,from,to\na,OSL,BGO\nid,to,from\nb,BGO,OSL\n", "line 3 is another header"),
    "joined-in-capitals": ("id,from,to\na,OSL,BGO\nTO,ID,kg\nBGO,b,1\n", "lines 1 and 3"),
    "joined-with-other-names": ("id,from\na,OSL\nid,to\nb,BGO\n", "lines 1 and 3"),
    "joined-with-no-newline": ("id,from,to\na,OSL,BGOid,to,from\nb,BGO,OSL\n", "line 2 seems"),
    "joined-with-one-name-whole": ("id,port\na,OSLport,id\nBGO,b\n", "line 2 seems"),
    "joined-with-another-key": ("id,from,to\na,OSL,BGO\nno,to,from\nb,BGO,OSL\n", "line 3 seems"),
    "joined-after-a-gap": ("id,from,to,s\na,O,B,x\n\nno,To,From,t\nb,B,O,x\n", "line 4 seems"),
    "joined-under-numbers": ("id,from,to,kg\na,O,B,1\nno,to,from,lb\nb,B,O,2\n", "line 3 seems"),
    "joined-with-another-delimiter": ("id,kg\na,2\nid;kg\nb;1,5\n", "line 3 seems"),
    "joined-with-quotes-and-tabs": ('id,kg\na,2\n"id"\t"kg"\nb\t1,5\n', "line 3 seems"),
    "one-short-row": ("id,price,off,n\na,10,1,5,\nb,20,7,\nc,30,3,9,\n", "line 3 has 4 cells"),
    "one-row-that-fits": ("id,price,off\na,1,50,3\nb,7,50,\nc,2,50,3\n", "more rows have 4"),
    "one-row-of-full-length": ("id,kg,km,s\na,5,9\nb,1,250,9\nc,5,9\n", "more rows have 3"),
    "one-long-row": ("id,price,off,\na,10,1\nb,1,250,\nc,30,3\n", "line 3 has 4 cells"),
    "ditto-after-a-space": ('id,kg,at\na,1,"Acme, Ltd\nOslo"\nb,2,"\nc, 3, "\n', "lines 4 to 5"),
    "open-quote": ('id,s\na,x\nb,"Big\nc,z\nd,z\n', "line 3: a quote is left open"),
    "title": ("Sorted by:,id\n\nid,kg\na,10\n", "--header-line"),
    "title-over-years": ("Sorted by:,id\nid,2027\na,1\n", "--header-line"),
    "title-with-no-gap": ("Sorted by;id\nid;port\na;Oslo\n", "--header-line"),
    "row-for-header": ("ID,lang\nc1,en\nc2,id\nc3,fr\n", 'but has "ID", "lang"'),
    "row-for-another-header": ("code,lang\nc2,id\nc3,fr\n", 'but has "code"'),
    "two-delimiters": ("id;to,id,kg\na;x,b,1\n", "whether ',' or ';' divides it"),
    "key-between-a-names-commas": ("id,old\tkg\na,1\t2\n", 'but has "id,old", "kg"'),
    "list-for-header": ("code;langs\nc2;en,id,fr\nc3;a,b,c\n", 'but has "code"'),
}


@pytest.mark.parametrize("case", REFUSED)
def test_a_file_with_two_readings_is_refused(load: Importer, case: str) -> None:
    text, cause = REFUSED[case]
    assert (load(text), load.status) == ({}, 1)
    assert cause in load.said


@pytest.mark.parametrize(
    "joint", ["OSLid,to", "id,to", 'OSL"id","to"', '"OSL""id","to"', "OSL\ufeffID,to", "OSLto,id"]
)
def test_a_joined_header_that_shares_only_the_key_is_found(load: Importer, joint: str) -> None:
    assert load(f"id,from\na,{joint}\nb,BGO\n") == {}
    assert "line 2 seems to have another header" in load.said


def test_a_row_that_only_resembles_a_joint_is_a_bad_row(load: Importer) -> None:
    for row, *options in [("a,Oslo,Madrid",), ("a,Madrid,Spain", "--header-line=1")]:
        assert (list(load(f"id,from\n{row}\nb,BGO\n", *options)), load.status) == (["b"], 1)


@pytest.mark.parametrize(
    "text",
    [
        "a,1,\nb,2,\nid,kg,note\nz,3,x\n",
        "a,1,\nid,kg,note\n",
        "1;a;\nkg;id;note\n3;z;x\n",
        "a,1,\n\nid,kg,note\n\nz,3,x\n",
        "a,1,\nb,2,\n\nid,kg,note\nz,3,x\n",
        "a,1,x\n\nid,kg,note\nz,3,x\n",
        "Depot,Oslo,\nWeek,12,\n,,\nid,kg,note\na,1,\n",
        "Week,12,\n,,\nLoads,,\nid,kg,note\na,1,\n",
        "a,id,\nb,id,\nid,lang,note\nz,en,x\n",
    ],
)
def test_rows_above_the_header_are_refused(load: Importer, text: str) -> None:
    assert (load(text), load.status) == ({}, 1)
    assert "may be a row" in load.said


@pytest.mark.parametrize(
    "kg", ["NA", "#N/A", "#NAME?", "null", "-", "007", "<5", "12 kg", "void", "light"]
)
def test_so_is_one_above_a_gap_with_a_stand_in_for_its_number(load: Importer, kg: str) -> None:
    assert load(f"a,{kg},\n\nid,kg,note\nz,3,x\ny,light,\n", "--null=void") == {}
    assert "line 1 may be a row" in load.said


def test_or_with_a_number_beside_its_text(load: Importer) -> None:
    assert load("a,heavy,2\n\nid,kg,n\nz,3,1\n") == {} and "line 1 may be a row" in load.said


@pytest.mark.parametrize("title", ["Depot,Oslo,\nWeek,12,\n,,", "Week,12,\n,,\nLoads,,"])
def test_a_title_that_is_like_a_row_takes_the_option_that_is_named(
    load: Importer, title: str
) -> None:
    text = f"{title}\nid,kg,note\na,1,\n"
    assert load(text) == {} and "--header-line 4" in load.said
    assert load(text, "--header-line=4") == {"a": {"kg": 1}}


def test_a_spreadsheets_title_needs_no_option(load: Importer) -> None:
    for title in ["Loads,,", "Depot:,Oslo,\nWeek:,12,\n,,", "Week 12,,\n,,\nLoads,,", ",Weight,"]:
        assert load(f"{title}\nid,kg,note\na,1,\n") == {"a": {"kg": 1}}


@pytest.mark.parametrize(
    "title", ["Depot,Oslo,", "Sorted by,Name,", "# by tool, v2,", "Depot: Oslo,Week: 12,"]
)
def test_nor_does_one_that_is_set_apart_and_unlike_a_row(load: Importer, title: str) -> None:
    assert load(f"{title}\n,,\nid,kg,note\na,1,\n") == {"a": {"kg": 1}}


@pytest.mark.parametrize("date", ["2027-01-09", "09.01.2027", "1/9/27", "9 Jan 2027", "Q1 2027"])
def test_nor_does_one_with_a_date(load: Importer, date: str) -> None:
    assert load(f"Stock report,,{date}\n,,\nid,note,kg\na,,1\n") == {"a": {"kg": 1}}


def test_a_footer_keeps_no_short_table_out(load: Importer) -> None:
    assert load("id,kg\na,1\n\nOrders\nConfidential\n") == {"a": {"kg": 1}}


@pytest.mark.parametrize("text", ["kg,\tid\n1,a\n", "id\t,kg\na,1\n"])
def test_a_tab_beside_a_comma_is_padding(load: Importer, text: str) -> None:
    assert load(text) == {"a": {"kg": 1}}


@pytest.mark.parametrize("delimiter", ",;|")
def test_tabs_pad_cells_as_spaces_do(load: Importer, delimiter: str) -> None:
    for padded in [f"\t{delimiter}\t", f"{delimiter}\t", f"\t{delimiter}"]:
        found = load('s~id\nx~a\n"\ty"~"b"\n'.replace("~", padded))
        assert (found, load.status) == ({"a": {"s": "x"}, "b": {"s": "\ty"}}, 0)


@pytest.mark.parametrize("rows", ["a;1\nb;1\nc;2,5", "c;2,5\na;1\nb;1", "a 1\nb 1\nc 2,5"])
def test_rows_of_one_cell_are_not_outvoted(load: Importer, rows: str) -> None:
    assert load(f"id,kg\n{rows}\n") == {} and "more rows have 1" in load.said


def test_a_tab_is_part_of_a_name_if_no_row_has_one(load: Importer) -> None:
    assert load("id,net\tkg\na,1\n") == {"a": {"net\tkg": 1}}
    assert load("id,net\tkg\na,1\nb,2\t\n") == {}


def test_commas_in_a_name_do_not_divide_a_file_of_tabs(load: Importer) -> None:
    assert load("id\tport,id,kg\na\tOslo,7,1\n") == {"a": {"port,id,kg": "Oslo,7,1"}}


def test_an_option_chooses_the_reading(load: Importer) -> None:
    assert [row["port"] for row in load(DITTOS, "--quotes=text").values()] == ['"', "Oslo", '"']
    assert list(load(DITTOS, "--quotes=enclose")) == ["a"]
    assert load(REFUSED["title"][0], "--header-line=3") == {"a": {"kg": 10}}
    assert load("id,name\nid,Indonesian\n", "--header-line=1") == {"id": {"name": "Indonesian"}}


def test_files_that_only_resemble_those_need_no_option(load: Importer) -> None:
    assert load("id,lang\nc1,id\nID,en\n") == {"c1": {"lang": "id"}, "ID": {"lang": "en"}}
    assert load('id,at\na,"Kai 1\nOslo, Norway"\n') == {"a": {"at": "Kai 1\nOslo, Norway"}}
    assert load("Depot:,Oslo\n\nid,kg\na,1\n") == {"a": {"kg": 1}}


def test_a_slighter_doubt_gets_a_note(load: Importer) -> None:
    assert load('id\tnote\tn\na\t"x\nb\t6"\t2\n') and "lines 2 to 3" in load.said
    assert load("id,port\na,Oslo\ndest,id\n") and "line 3 has the key's name" in load.said
    assert load("id,kg,total\na,1.250,1.250.000\n")["a"]["kg"] == "1.250"


def test_no_doubt_hides_a_later_one(load: Importer) -> None:
    addresses = "".join(f'a{nth},1,"Acme, Ltd\nOslo"\n' for nth in range(12))
    load(f'id,kg,at\n{addresses}b,2,"big\nc, 3, 6"\n')
    assert load.said.index("lines 26 to 27") < load.said.index("lines 20 to 21, and 2 more")
    assert load("id,lang\nc1,id\ndest,id\n") and "line 2" in load.said and "line 3" in load.said


def test_rows_may_name_columns(load: Importer) -> None:
    for text in [
        "id,home,away,winner,loser\na,X,Y,away,home\n",
        "id,red,green\na,red,green\n",
        "id,0,1,2\na,2,0,1\n",
        "id,mail,phone,first,then,age\na,x,y,mail,phone,41\na,x,y,phone,mail,\n",
    ]:
        assert (list(load(text)), load.status) == (["a"], 0)


@pytest.mark.parametrize("quoting", [csv.QUOTE_MINIMAL, csv.QUOTE_ALL])
def test_a_cell_of_several_lines_needs_no_option(load: Importer, quoting: Any) -> None:
    cells = [json.dumps(it, indent=2) for it in [{"a": 1, "b": 2}, [1, 2, 3]]]
    cells += ["Acme,\nKai 1,\nOslo,\nNorway", '"x",1\n"y",2\n"z",3']
    for cell in cells + ["x\nb,y\nc,"] * (quoting == csv.QUOTE_ALL):
        csv.writer(text := io.StringIO(), quoting=quoting).writerows([["id", "s"], ["a", cell]])
        assert load(text.getvalue()) == {"a": {"s": cell}}


@pytest.mark.parametrize(("header", "row"), [("", ""), (",", ","), ("", ",")])
def test_a_cell_too_many_makes_a_bad_row_even_if_the_last_is_empty(
    load: Importer, header: str, row: str
) -> None:
    names, long, sound = f"id,price,off{header}\n", f"a,1,250,{row}\n", f"b,980,10{row}\n"
    text = names + long * 150 + sound * 150
    assert (load(text), load.status) == ({"b": {"price": 980, "off": 10}}, 1)
    assert (load(names + long * 150 + sound), load.status) == ({}, 1)


def test_so_does_a_cell_too_few(load: Importer) -> None:
    text = "id,price,off,n,\na,10,1,5,\nb,20,7,\nc,30,3,9,\n"
    assert (list(load(text)), load.status) == (["a", "c"], 1)


def test_a_decimal_mark_changes_no_other_column_in_silence(load: Importer) -> None:
    text = "id;ip;lat;sum\na;192.168.178.101;52.520;1.200.100.100\nb;;;1.999\n"
    found = load(text, "--decimal=comma")
    assert found["a"] == {"ip": "192.168.178.101", "lat": 52520, "sum": 1_200_100_100}
    assert 'column "lat"' in load.said


def test_quotes_keep_the_spaces_inside_them_and_no_others(load: Importer) -> None:
    for header in ["id   , s", '"id" ,"s"', "id,s"]:
        found = load(f'{header}\n"a " ," x" \n"a"  ,"y "  ')
        assert found == {"a ": {"s": " x"}, "a": {"s": "y "}}


def test_a_null_marker_is_no_key(load: Importer) -> None:
    Path("a.jsonl").write_text('{"id": "NA", "kg": 1}\n{"id": "b", "kg": 3}\n')
    table = pa.table({"id": ["NA", "b"], "kg": [1, 3]})
    for file in ["id,kg\nNA,1\nb,3\n", Path("a.jsonl"), table]:
        assert (load(file, "--null=NA"), load.status) == ({"b": {"kg": 3}}, 1)


def test_padding_is_no_part_of_a_key(load: Importer) -> None:
    padded = 'kg, id , port\n2, a , Oslo \n3, "b", " x, y"\n'
    assert load(padded) == {"a": {"kg": 2, "port": "Oslo"}, "b": {"kg": 3, "port": " x, y"}}
    assert (load('kg,id\n1, a\n2,a\xa0\n3," b"\n'), load.status) == ({" b": {"kg": 3}}, 1)


def test_an_exponent_with_no_sign_is_a_number_among_decimals(load: Importer) -> None:
    found = load("id,hpa,code\na,1012.3,7\nb,1e3,12E3\n")
    assert found["b"] == {"hpa": 1000.0, "code": "12E3"}


@pytest.mark.parametrize(
    ("encoding", "bad"), [("gb18030", b"\xff"), ("utf-16-le", b"\0\xd8"), ("utf-16-be", b"\xdc\0")]
)
def test_undecodable_bytes_make_a_bad_row(load: Importer, encoding: str, bad: bytes) -> None:
    mark, options = ("", ["--encoding=gb18030"]) if encoding == "gb18030" else ("\ufeff", [])
    for file, text in [
        (Path("a.csv"), "id,s\na,x~\nb,\ufffd\n"),
        (Path("a.jsonl"), '{"id": "a", "s": "x~"}\n{"id": "b", "s": "\ufffd"}'),
    ]:
        file.write_bytes(bad.join(part.encode(encoding) for part in (mark + text).split("~")))
        assert (load(file, *options), load.status) == ({"b": {"s": "\ufffd"}}, 1)


def test_an_encoding_garbles_no_file_that_is_in_utf8(load: Importer) -> None:
    Path("b.csv").write_text("id,city\nb,Köln\n", encoding="cp1252")
    text, options = "id,city\na,Zürich\n", ["b.csv", "--encoding=windows-1252"]
    assert (load(text, *options), load.status) == ({}, 1)
    assert "a.csv: most of it is UTF-8" in load.said
    assert load(f"{text}c,München\nd,Malmö".encode()[:-1], *options) == {}
    assert load("\ufeff" + text, *options) == {"a": {"city": "Zürich"}, "b": {"city": "Köln"}}
    assert list(load("id,city\na,Oslo\n", *options)) == ["a", "b"]


def test_nor_one_with_a_bad_byte_for_each_character(load: Importer) -> None:
    text, option = "id,city\na,Zürich\n".encode(), "--encoding=windows-1252"
    assert (load(text + b"b,Malm\xc3", option), load.status) == ({}, 1)
    assert load(text + "b,Köln\nc,Malmö\n".encode("cp1252"), option)["c"] == {"city": "Malmö"}
    assert "line 2 is read as windows-1252, but may be UTF-8" in load.said


@pytest.mark.parametrize("encoding", ["utf-8", "utf-16"])
def test_what_fills_a_files_end_is_no_part_of_a_cell(load: Importer, encoding: str) -> None:
    for file, text in [
        (Path("a.csv"), "id,kg\na,1"),
        (Path("a.jsonl"), '{"id": "a", "kg": 1}'),
    ]:
        for tail in ["\x1a", "\r\n\x1a"]:
            file.write_bytes((text + tail).encode(encoding))
            assert (load(file), load.status) == ({"a": {"kg": 1}}, 0)
        for tail in ["\0", "\n" + "\0" * 20_000, "\x1a\x1a", "\0\x1a"]:
            file.write_bytes((text + tail).encode(encoding))
            assert load(file) == {} and "ends in NUL or Ctrl-Z" in load.said


@pytest.mark.parametrize("filler", ["\0", "\x1a"], ids=ord)
def test_elsewhere_it_is_kept_with_a_note(load: Importer, filler: str) -> None:
    assert load(f"id,s\na,{filler * 20_000}\n") == {"a": {"s": filler * 20_000}}
    assert "line 2 has a NUL or Ctrl-Z" in load.said


def test_every_row_of_a_transactional_attribute_is_in_the_history(load: Importer) -> None:
    load("id,status,holder\na,booked,\na,loaded,\na,held,c/1\na,delivered,c/2\n")
    pages = load.cluster.client().history(f"{load.last}a", latest=True)
    history = [change.set["status"] for page in pages for change in page.items]
    assert history == ["booked", "loaded", "held", "delivered"]
    assert "keys repeat" in load.said


def test_ignoring_a_column_that_no_file_has_is_an_error(load: Importer) -> None:
    Path("a.jsonl").write_text('{"id": "a", "kg": 1}\n{"id": "a", "IBAN": "x"}\n')
    table = pa.table({"id": ["a"], "kg": [1], "IBAN": ["x"]})
    for file in ["id,kg,IBAN\na,1,x\n", Path("a.jsonl"), table]:
        assert (load(file, "--ignore=iban"), load.status) == ({}, 1)
        assert load(file, "--ignore=IBAN") == {"a": {"kg": 1}}


def test_a_name_that_comes_twice_makes_a_bad_row_even_if_it_is_null(load: Importer) -> None:
    rows = '{"id": "a", "n": 1, "n": null}\n{"id": null, "id": "b", "n": 1}\n{"id": "c", "n": 1}'
    Path("a.jsonl").write_text(rows)
    assert (load(Path("a.jsonl")), load.status) == ({"c": {"n": 1}}, 1)


def test_json_that_is_not_in_lines_is_refused(load: Importer) -> None:
    rows = '\n{"id": "a", "n": 1},\n{"id": "b", "n": 2}\n'
    for text in [f"[{rows}]", f'{{"rows": [{rows}]}}', '{"id": {"0": "a"}, "n": {"0": 1}}', ""]:
        Path("a.json").write_text(text)
        assert (load(Path("a.json")), load.status) == ({}, 1)


def test_timestamps_sort_in_time_order_whatever_their_units(load: Importer) -> None:
    texts: dict[str, int] = {}
    for unit, step in [("ms", 10**6), ("us", 10**3), ("ns", 1), ("int96", 100_001)]:
        is_int96, nanos = unit == "int96", [step * it for it in (0, 1, 250, 1000, 10**6)]
        times = pa.array(nanos, pa.timestamp("ns", "UTC"))
        times = times if is_int96 else times.cast(pa.timestamp(unit, "UTC"))
        table = pa.table({"id": times, "nanos": nanos})
        pq.write_table(table, "a.parquet", use_deprecated_int96_timestamps=is_int96)
        found = load(Path("a.parquet"))
        assert len(found) == len(nanos)
        texts |= {text: row["nanos"] for text, row in found.items()}
        assert [texts[text] for text in sorted(texts)] == sorted(set(texts.values()))


def test_a_duration_is_the_same_in_every_unit(load: Importer) -> None:
    hour, nanos = timedelta(hours=1), 3600 * 10**9
    for unit in map(pa.duration, ["s", "ms", "us", "ns"]):
        legs = pa.array([[(1, hour)]], pa.map_(pa.int64(), unit))
        table = pa.table({"id": ["a"], "legs": legs, "all": pa.array([hour], unit)})
        assert load(table) == {"a": {"all": nanos, "legs": f'{{"1":{nanos}}}'}}


def test_a_period_is_refused_and_a_long_decimal_is_noted(load: Importer) -> None:
    month = pa.field("month", pa.int64(), metadata={"ARROW:extension:name": "pandas.period"})
    schema = pa.schema([pa.field("id", pa.string()), month])
    assert (load(pa.table([["a"], [600]], schema=schema)), load.status) == ({}, 1)
    duckdb.connect().execute("COPY (SELECT 'a' AS id, 12.5::DECIMAL AS kg) TO 'a.parquet'")
    assert load(Path("a.parquet")) == {"a": {"kg": "12.500"}}
    assert 'column "kg" is kept as text' in load.said


def test_a_type_that_only_arrows_schema_names_keeps_its_meaning(load: Importer) -> None:
    flags = pa.ExtensionArray.from_storage(pa.bool8(), pa.array([2, 0], pa.int8()))
    found = load(pa.table({"id": [*"ab"], "is": flags}))
    assert repr([row["is"] for row in found.values()]) == "[True, False]"
    cents = pa.field("cents", pa.int64(), metadata={"ARROW:extension:name": "shop.money"})
    schema = pa.schema([pa.field("id", pa.string()), cents])
    assert load(pa.table([["a"], [600]], schema=schema)) == {"a": {"cents": 600}}
    assert 'column "cents" has an extension type' in load.said


POLARS_SCHEMA = (
    "/////9cAAAAEAAAA8v///xQAAAAEAAEAAAAKAAsACAAKAAQA+P///wwAAAAIAAgAAAAEAAMAAABwAAAAOAAAAAQA"
    "AACI////JAAAABAAAAAIAAAAAQIAAAAAAAD2////gAAAAAAABgAIAAQAAQAAAHUAAAC4////KAAAABAAAAAIAAAA"
    "AQIAAAAAAAD0////gAAAAAEAAAAIAAkABAAIAAEAAABuAAAA7P///ywAAAAgAAAAGAAAAAEUAAAQABIABAAQABEA"
    "CAAAAAwAAAAAAPz///8EAAQAAgAAAGlkAA=="
)
"""As polars 2.2 writes it for the columns `id`, `n` and `u`: String, Int128 and UInt128."""


def test_an_integer_of_128_bits_is_an_integer(load: Importer) -> None:
    def column(*numbers: int) -> pa.Array:
        return pa.array([(it % 2**128).to_bytes(16, "little") for it in numbers], pa.binary(16))

    table = pa.table({"id": [*"abc"], "n": column(-5, 2**63, 0), "u": column(2**40, 0, -1)})
    with pq.ParquetWriter("a.parquet", table.schema, store_schema=False) as writer:
        writer.write_table(table)
        writer.add_key_value_metadata({"ARROW:schema": POLARS_SCHEMA})
    assert (load(Path("a.parquet")), load.status) == ({"a": {"n": -5, "u": 2**40}}, 1)
    assert f"{2**128 - 1} does not fit" in load.said


def test_an_index_that_pandas_saves_as_a_range_is_a_column(load: Importer) -> None:
    def indexed(name: str | int | None) -> pa.Table:
        index = {"kind": "range", "name": name, "start": 2030, "stop": 2020, "step": -5}
        pandas = {"index_columns": [index], "attributes": {"fill": float("nan")}}
        return pa.table({"id": [*"ab"]}, metadata={"pandas": json.dumps(pandas)})

    assert load(indexed("year")) == {"a": {"year": 2030}, "b": {"year": 2025}}
    assert 'column "year" is counted from the order of the rows' in load.said
    assert load(indexed("year"), "--key=year") == {} and "index=True" in load.said
    assert load(indexed(0))["a"] == {"0": 2030}
    assert (load(indexed("year"), "--ignore=year"), load.status) == ({}, 0)
    assert (load(indexed(None)), load.status) == ({}, 0)
    assert load(indexed("year").slice(1)) == {} and 'column "year" is left out' in load.said


def test_the_row_numbers_of_a_filtered_frame_are_no_attribute(load: Importer) -> None:
    name = "__index_level_0__"
    pandas = {"pandas": json.dumps({"index_columns": [name]})}
    table = pa.table({"id": ["a"], "kg": [1], name: [7]})
    assert load(table) == {"a": {"kg": 1, name: 7}}
    assert load(table := table.replace_schema_metadata(pandas)) == {"a": {"kg": 1}}
    assert f'column "{name}" is left out' in load.said
    assert load(table, f"--key={name}") == {"7": {"id": "a", "kg": 1}}
    for labels in [pa.array(["Oslo"]), pa.array([0], pa.timestamp("ns"))]:
        assert name in load(table.set_column(2, name, labels))["a"]


def test_a_bad_parquet_cell_keeps_out_only_its_own_row(load: Importer) -> None:
    for cells in [
        pa.array([b"x", b"Malm\xf6", b"y"]).view(pa.string()),
        pa.array([[], [("k", 1), ("k", 2)], []], pa.map_(pa.string(), pa.int8())),
        pa.array([1.0, float("nan"), 2.0]),
    ]:
        assert list(load(pa.table({"id": ["a", "b", "c"], "v": cells}))) == ["a", "c"]
        assert 'a.parquet:2: column "v"' in load.said


@pytest.mark.parametrize("kind", ["parquet", "csv"])
def test_a_partitioned_table_keeps_its_partition_columns(load: Importer, kind: str) -> None:
    rows = "FROM (VALUES ('a', 1, 'Mo i/Rana', 2027), ('b', 2, NULL, 2026)) t(id, kg, port, year)"
    duckdb.connect().execute(f"COPY ({rows}) TO 't' (FORMAT {kind}, PARTITION_BY (port, year))")
    first, second = Path("t").glob("*/*/*")
    assert load(first, str(second)) == {
        "a": {"kg": 1, "port": "Mo i/Rana", "year": 2027},
        "b": {"kg": 2, "year": 2026},
    }
    assert 'column "port" is left out' in load.said
    found = load(first, str(second), "--ignore=port", "--text=year")
    assert found["a"] == {"kg": 1, "year": "2027"}


def mixed_export(load: Importer, name: str = "kg") -> Path:
    rows = '{"id": "a", "kg": 5, "s": true}\n{"id": "b", "kg": 1.5, "s": "x"}\n'
    Path("a.jsonl").write_text(rows.replace("kg", name))
    load(Path("a.jsonl"))
    return load.export()


def test_an_edited_export_imports_to_the_edited_values(load: Importer) -> None:
    export = mixed_export(load)
    table = pq.read_table(export).sort_by("entity")
    for name, cells in [("kg", [5000.0, 1500.0]), ("s", [None, "y"])]:
        table = table.set_column(table.schema.get_field_index(name), name, [cells])
    assert load.again(table) == {"a": {"kg": 5000}, "b": {"kg": 1500, "s": "y"}}
    query = f"SELECT * REPLACE (kg * 2 AS kg) FROM '{export}'"
    duckdb.connect().execute(f"COPY ({query}) TO 'b.parquet'")
    assert load.again(Path("b.parquet")) == {"a": {"kg": 10, "s": True}, "b": {"kg": 3, "s": "x"}}


@pytest.mark.parametrize("name", ["kg", "entity", "n" * 128], ids=len)
def test_a_mixed_attribute_is_imported_or_ignored_whole(load: Importer, name: str) -> None:
    export = mixed_export(load, name)
    assert load.again(export, f"--ignore={name}") == {"a": {"s": True}, "b": {"s": "x"}}
    assert repr([row[name] for row in load.again(export).values()]) == "[5, 1.5]"


@pytest.mark.parametrize("columns", ["* EXCLUDE (kg)", "* EXCLUDE (kg), kg AS mass"])
def test_a_copy_of_a_column_that_is_gone_is_refused(load: Importer, columns: str) -> None:
    duckdb.connect().execute(f"COPY (SELECT {columns} FROM '{mixed_export(load)}') TO 'b.parquet'")
    assert (load.again(Path("b.parquet")), load.status) == ({}, 1)
    assert set(load.again(Path("b.parquet"), "--ignore=kg")["a"]) - {"mass"} == {"s"}


@pytest.mark.parametrize("file", ["b.csv", "b.json"])
def test_so_is_a_copy_in_an_export_that_was_saved_as_text(load: Importer, file: str) -> None:
    duckdb.connect().execute(f"COPY (FROM '{mixed_export(load)}') TO '{file}'")
    assert load.again(Path(file)) == {} and 'column "kg:integer"' in load.said
    found = load.again(Path(file), "--ignore=kg:integer", "--ignore=s:boolean")
    assert found["b"] == {"kg": 1.5, "s": "x"}


def test_a_copy_of_integers_may_have_become_floats(load: Importer) -> None:
    table = pq.read_table(mixed_export(load))
    at = table.schema.get_field_index("kg:integer")
    table = table.set_column(at, "kg:integer", table[at].cast(pa.float64()))
    assert repr([row["kg"] for row in load.again(table).values()]) == "[5, 1.5]"


def test_folders_add_to_an_export_only_once_it_is_partitioned(load: Importer) -> None:
    rows = load("id,kg,port\na,1,Oslo\n")
    export = load.export().parent.rename("day=2027-01-09") / "entities.parquet"
    assert load.again(export) == rows
    pq.write_to_dataset(pq.read_table(export), "t", partition_cols=["port"])
    assert load.again(next(Path("t").glob("*/*"))) == rows


def test_a_damaged_export_is_refused(load: Importer) -> None:
    export = mixed_export(load)
    whole = export.read_bytes()
    for at in [*range(0, len(whole), 23), whole.rindex(b"meridian"), 4]:
        export.write_bytes(whole[:at] + bytes([whole[at] ^ 4]) + whole[at + 1 :])
        assert (load.again(export), load.status) == ({}, 1), at
