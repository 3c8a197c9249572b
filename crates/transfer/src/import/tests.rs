//! How files are read, with no cluster.

use std::sync::Mutex;

use itertools::Itertools;

use super::{BadRow, ImportOptions, source};
use crate::Observer;

#[derive(Default)]
struct Transcript(Mutex<Vec<String>>);

impl Observer for Transcript {
    fn begin(&self, _: &'static str, _: Option<u64>) {}

    fn advance(&self, _: u64) {}

    fn note(&self, text: &str) {
        self.0.lock().unwrap().push(format!("note: {text}"));
    }

    fn bad_row(&self, _: BadRow) {}
}

/// A line for each note, row and bad row; or one for the error. The key is `id`.
fn read_with(options: ImportOptions, files: &[(&str, &[u8])]) -> Vec<String> {
    let (folder, transcript) = (tempfile::tempdir().unwrap(), Transcript::default());
    let paths = Vec::from_iter(files.iter().map(|(name, _)| folder.path().join(name)));
    paths.iter().zip(files).for_each(|(path, (_, bytes))| std::fs::write(path, bytes).unwrap());
    let options = ImportOptions { files: paths, key: "id".into(), ..options };
    let surveyed = source::survey(&options, &transcript);
    let mut lines = transcript.0.into_inner().unwrap();
    match surveyed {
        Err(error) => lines.push(format!("{error:#}")),
        Ok(source::Findings { sources, rows, .. }) => {
            let notes = lines.len();
            let mut visit = |line, row: source::RowResult| {
                lines.push(row.map_or_else(
                    |why| format!("line {line}: {why}"),
                    |row| {
                        let values = row
                            .changes
                            .iter()
                            .map(|(name, it)| format!(" {name}={:?}", it.unwrap()));
                        format!("{}{}", row.entity, values.format(""))
                    },
                ));
                Ok(())
            };
            sources.iter().for_each(|source| source.read(&options, &mut visit).unwrap());
            assert_eq!(lines.len() - notes, rows as usize, "both passes see the same rows");
        }
    }
    lines.iter().map(|line| line.replace(&format!("{}/", folder.path().display()), "")).collect()
}

fn csv(bytes: impl AsRef<[u8]>) -> Vec<String> {
    read_with(ImportOptions::default(), &[("a.csv", bytes.as_ref())])
}

fn json_lines(bytes: impl AsRef<[u8]>) -> Vec<String> {
    read_with(ImportOptions::default(), &[("a.jsonl", bytes.as_ref())])
}

fn without_notes(mut lines: Vec<String>) -> Vec<String> {
    lines.retain(|line| !line.starts_with("note: "));
    lines
}

fn utf16(text: &str, order: fn(u16) -> [u8; 2]) -> Vec<u8> {
    text.encode_utf16().flat_map(order).collect()
}

#[test]
fn csv_as_people_save_it_reads_as_the_clean_file_does() {
    let clean = "id,city,zip,kg\n7,Zürich,00123,1.5\n8,,8001,2\n";
    let expected = [
        r#"7 city=String("Zürich") zip=String("00123") kg=Float(1.5)"#,
        r#"8 zip=String("8001") kg=Float(2.0)"#,
    ];
    let marked = format!("\u{feff}{clean}");
    let texts = [
        clean.into(),
        clean.replace(',', ";"),
        clean.replace(',', ";").replace('.', ","),
        clean.replace("1.5", "\"1,5\""),
        clean.replace(',', "\t"),
        clean.replace(',', "|"),
        clean.replace('\n', "\r\n"),
        clean.replace('\n', "\r"),
        clean.replace('\n', "\n\n,,,\n  \n"),
        clean.replace('\n', ",,\n"),
        clean.replace("id,city", "\"id\", city "),
        clean.replace("\n8", "\nid,city,zip,kg\n8"),
        marked.replace("\n8", "\n\u{feff}id,city,zip,kg\n8"),
        clean.trim_end().into(),
        format!("Shipments; by depot, week, and day\n\n{clean}"),
        format!("Sorted by,id,,\n{clean}"),
        format!("id\n{clean}"),
        format!("sep=;\n{}", clean.replace(',', ";")),
        marked.clone(),
    ];
    let encoded = [utf16(&marked, u16::to_le_bytes), utf16(&marked, u16::to_be_bytes)];
    for bytes in texts.map(String::into_bytes).into_iter().chain(encoded) {
        assert_eq!(without_notes(csv(&bytes)), expected, "{:?}", String::from_utf8_lossy(&bytes));
    }
}

#[test]
fn a_csv_column_has_one_type_that_loses_no_digit() {
    for (cells, expected) in [
        ("1 -2 0", "Integer(1) Integer(-2) Integer(0)"),
        ("1 2.5 1e-05 .5 1.5E3", "Float(1.0) Float(2.5) Float(1e-5) Float(0.5) Float(1500.0)"),
        ("1.234 0.678", "Float(1.234) Float(0.678)"),
        ("1,234 0,5", "Float(1.234) Float(0.5)"),
        ("0.30000000000000004 0.10000000000000001", "Float(0.30000000000000004) Float(0.1)"),
        (
            "1.000000000000000056e-01 -0.50 0.00 1200.0",
            "Float(0.1) Float(-0.5) Float(0.0) Float(1200.0)",
        ),
        ("TRUE false", "Boolean(true) Boolean(false)"),
        ("9007199254740993", "Integer(9007199254740993)"),
    ] {
        assert_eq!(column(cells), expected);
    }
    for cells in [
        "1 00123",
        "1 +4412345",
        "1 12E3",
        "1 NaN",
        "1 inf",
        "1 1e+999",
        "1.0e-999",
        "1 true",
        "1.",
        "1,234 5,678",
        "1.234 5.678",
        "1,5 1.5",
        "1.234,5",
        "99999999999999999999",
        "0.5 9007199254740993",
        "0.12345678901234567890",
        "99999999999999.99",
        "9007199254740993.0",
        "9007199254740993e+0",
        "1.2345678901234567890123E+5",
        "2013-01-01",
        "-",
    ] {
        assert_eq!(column(cells), cells.split(' ').map(|it| format!("String({it:?})")).join(" "));
    }
}

/// The values of a column with these cells.
fn column(cells: &str) -> String {
    let rows = cells.split(' ').map(|cell| format!("k\t{cell}\n")).join("");
    without_notes(csv(format!("id\tv\n{rows}"))).join(" ").replace("k v=", "")
}

#[test]
fn points_that_may_set_off_thousands_are_not_taken_for_decimals() {
    assert_eq!(
        csv("id;kg;price\na;1.200;3,5\n"),
        [
            r#"note: column "kg" is kept as text, since a.csv:2 has "1.200", whose mark could set off either decimals or thousands; to get numbers, pass --decimal point or --decimal comma"#,
            r#"note: column "price" is read with decimal commas; see --text"#,
            r#"a kg=String("1.200") price=Float(3.5)"#,
        ]
    );
}

#[test]
fn a_column_has_the_same_type_in_every_file_and_options_overrule_it() {
    let files: [(_, &[u8]); 2] = [("a.csv", b"id,n,v\na,1,1.10\n"), ("b.csv", b"n;id\nNA;b\n")];
    assert_eq!(
        read_with(ImportOptions::default(), &files),
        [
            r#"note: column "n" is kept as text, since b.csv:2 has "NA""#,
            r#"note: column "v" is read as numbers; a.csv:2 has "1.10", and if its last 0 matters, see --text"#,
            r#"a n=String("1") v=Float(1.1)"#,
            r#"b n=String("NA")"#,
        ]
    );
    let (nulls, text, prefix) = (vec!["NA".into()], vec!["v".into()], "x/".into());
    let options = ImportOptions { nulls, text, prefix, ..ImportOptions::default() };
    assert_eq!(read_with(options, &files), [r#"x/a n=Integer(1) v=String("1.10")"#, "x/b"]);
}

#[test]
fn a_bad_csv_row_has_its_own_line_and_no_say_in_the_types() {
    let text = "id,n,note\n\na,1,\"two\nlines\"\nb,x\n\n,x,\nc,x,,more\nd,x,,\ne,x,\"shut\" again\nf,2,5\" pipe\ng,x,\"cut";
    for ending in ["\n", "\r\n", "\r"] {
        assert_eq!(
            csv(text.replace('\n', ending)),
            [
                &format!("a n=Integer(1) note=String({:?})", format!("two{ending}lines")),
                "line 5: it has 2 cells, and the header names 3 columns",
                r#"line 7: column "id": the key is missing"#,
                "line 8: it has 4 cells, and the header names 3 columns",
                "line 9: it has 4 cells, and the header names 3 columns",
                "line 10: a cell goes on after its closing quote; quote the whole cell and double \
                 each quote inside it, or see --quotes",
                r#"f n=Integer(2) note=String("5\" pipe")"#,
                "line 12: a quote is left open, and takes in everything through line 12",
            ]
        );
    }
}

#[test]
fn a_cell_that_goes_on_after_its_closing_quote_is_refused_and_not_stripped_of_quotes() {
    for cell in [r#""Big" Joe"#, r#""say "hi" now""#, r#""say \"hi\"""#, r#""a" "b""#] {
        let said = csv(format!("id\tname\na\t{cell}\n"));
        assert!(said[0].starts_with("line 2: a cell goes on after"), "{said:?}");
    }
    assert_eq!(csv("id,n,name\na,\"1\" ,\"\"\"x\"\n"), [r#"a n=Integer(1) name=String("\"x")"#]);
}

#[test]
fn between_commas_one_columns_decimal_commas_are_noted_and_say_nothing_of_anothers() {
    let said = csv("id,sizes,amount\na,\"8,5\",\"1,234\"\n");
    assert!(said[0].starts_with(r#"note: column "sizes" is read with decimal commas"#), "{said:?}");
    assert_eq!(without_notes(said), [r#"a sizes=Float(8.5) amount=String("1,234")"#]);
}

#[test]
fn text_in_another_encoding_is_refused_until_that_is_named() {
    let bytes = b"id,city\na,Z\xfcrich\n";
    assert!(csv(bytes)[0].starts_with("line 2: it is not UTF-8"));
    let options = ImportOptions { encoding: Some(encoding_rs::WINDOWS_1252), ..Default::default() };
    assert_eq!(read_with(options, &[("a.csv", bytes)]), [r#"a city=String("Zürich")"#]);
}

#[test]
fn unnamed_and_repeated_columns_can_be_ignored() {
    let options = ImportOptions { ignored: vec![String::new(), "x".into()], ..Default::default() };
    assert_eq!(read_with(options, &[("a.csv", b",id,x,x,n,\n0,a,1,2,3,4\n")]), ["a n=Integer(3)"]);
}

#[test]
fn a_file_that_cannot_be_read_gets_a_message_that_names_the_cause() {
    let endless = format!("id,n\na,\"{}", "x".repeat(source::ROW_BYTES + (1 << 20)));
    for (said, cause) in [
        (csv(""), "a.csv: it is empty"),
        (csv("Title\nID;n\n1;2\n"), r#"no column "id" for --key, but has "ID", "n""#),
        (csv("id,n,n\n"), r#"two columns are named "n""#),
        (csv(",id\n0,a\n"), r#"column 1 has no name, but a.csv:2 has "0" there"#),
        (csv(utf16("id,n\n", u16::to_le_bytes)), "--encoding utf-16le"),
        (
            csv("id,n,note\nd,x,\"open\ne,3,\"shut\"\nf,2,\n"),
            "line 2: a quote is left open, and takes in everything through line 3",
        ),
        (csv(endless), "line 2: the row is over 32 MiB"),
        (json_lines("{\"id\": 1, \"n\": NaN}"), "JSON has no NaN"),
        (json_lines("{\"id\": 1}\r{\"id\": 2}"), "not with CR alone"),
        (json_lines("[{\"id\": 1}]"), "see line 1: it is not a JSON object"),
        (json_lines("{\n \"id\": 1\n}"), "see line 1: its JSON is cut short"),
        (json_lines("{\"key\": 1}"), r#"no column "id" for --key, but has "key""#),
        (read_with(Default::default(), &[("a.xlsx", b"")]), "save a spreadsheet as CSV"),
        (read_with(Default::default(), &[("a.parquet", b"id\n")]), "it is not Parquet"),
    ] {
        assert!(said.len() == 1 && said[0].contains(cause), "{said:?} lacks {cause:?}");
    }
}

#[test]
fn json_lines_keep_their_types() {
    let text = r#"{"id": 7, "zip": "00123", "n": 2, "kg": 2.0, "ok": true, "no": null, "s": ""}

{"tags": [1, {"a": 2}], "id": "a"}
{"id": "b", "n": 9223372036854775808}
{"id": 1.5}
{"id": "c"} x
{"id": "d", "id": "e"}"#;
    let expected = [
        r#"7 zip=String("00123") n=Integer(2) kg=Float(2.0) ok=Boolean(true) s=String("")"#,
        r#"a tags=String("[1, {\"a\": 2}]")"#,
        r#"line 4: column "n": 9223372036854775808 does not fit in 64 bits; quote it"#,
        r#"line 5: column "id": a key must be text or an integer"#,
        "line 6: its JSON is malformed at byte 13",
        r#"line 7: column "id": it comes twice"#,
    ];
    assert_eq!(json_lines(text), expected);
    assert_eq!(json_lines(utf16(&format!("\u{feff}{text}"), u16::to_le_bytes)), expected);
}

#[test]
fn a_row_whose_key_is_too_long_has_no_say_in_the_types() {
    assert_eq!(csv(format!("id,n\na,1\n{},x\n", "k".repeat(600)))[0], "a n=Integer(1)");
}

#[test]
fn two_unnamed_columns_cannot_both_be_the_key() {
    assert!(ImportOptions::default().uses_of(&["", "", "n"]).is_err());
}

#[test]
fn a_two_level_parquet_list_is_one_list() {
    use parquet::data_type::Int32Type;
    use parquet::file::writer::SerializedFileWriter;

    let schema =
        "message m { required int32 id; required group bays (LIST) { repeated int32 array; } }";
    let schema = parquet::schema::parser::parse_message_type(schema).unwrap();
    let mut file =
        SerializedFileWriter::new(Vec::new(), schema.into(), Default::default()).unwrap();
    let mut group = file.next_row_group().unwrap();
    for (values, defined, repeated) in
        [(&[7][..], None, None), (&[1, 2], Some(&[1, 1][..]), Some(&[0, 1][..]))]
    {
        let mut column = group.next_column().unwrap().unwrap();
        column.typed::<Int32Type>().write_batch(values, defined, repeated).unwrap();
        column.close().unwrap();
    }
    group.close().unwrap();
    let said = read_with(Default::default(), &[("a.parquet", &file.into_inner().unwrap())]);
    assert_eq!(said, [r#"7 bays=String("[1,2]")"#]);
}

#[test]
fn numbers_that_are_all_kept_as_text_have_a_note() {
    for cell in ["1.234,50", "1,234,567", "(12.5)", "12-", "\u{2212}12"] {
        assert!(csv(format!("id;n\na;{cell}\n"))[0].starts_with(r#"note: column "n" is kept"#));
    }
}

#[test]
fn an_option_for_csv_is_refused_if_no_file_is_csv() {
    let options = ImportOptions { header_line: Some(1), ..Default::default() };
    let lines: (&str, &[u8]) = ("a.jsonl", br#"{"id": "a", "n": 1}"#);
    let said = read_with(options.clone(), &[lines]);
    assert_eq!(said, ["--header-line applies to none of these files; leave it out"]);
    assert_eq!(read_with(options, &[lines, ("b.csv", b"id,n\nb,2\n")]).len(), 2);
}
