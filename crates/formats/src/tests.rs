use std::env::temp_dir;
use std::io::{self, Cursor, Read, Write};
use std::sync::mpsc::channel;

use flate2::write::GzEncoder;
use serde_json::{Value, json};

use crate::{Format, Input, Layout, open};

fn layout(key: &[&str], counters: &[&str], sets: &[&str]) -> Layout {
    let [key, counters, sets] =
        [key, counters, sets].map(|names| names.iter().map(|it| it.to_string()).collect());
    Layout::new("t".into(), key, counters, sets).unwrap()
}

fn csv() -> Format {
    Format::Csv(layout(&["id"], &[], &[]))
}

fn multiline_csv() -> Format {
    Format::Csv(layout(&["id"], &[], &[]).trusting_quotes(true))
}

fn convert_stream(input: Input, format: &Format) -> Result<String, String> {
    let lines = open(input, format, &temp_dir(), Box::new(drop))
        .and_then(|it| io::read_to_string(it.lines));
    lines.map_err(|error| error.to_string())
}

fn convert(input: impl Into<Vec<u8>>, format: &Format) -> Result<String, String> {
    convert_stream(Box::new(Cursor::new(input.into())), format)
}

fn rows(input: impl Into<Vec<u8>>, format: &Format) -> Vec<Value> {
    let lines = convert(input, format).unwrap();
    lines.lines().filter(|it| !it.is_empty()).map(|it| serde_json::from_str(it).unwrap()).collect()
}

fn notes(input: &str, format: &Format) -> String {
    let (sender, notes) = channel();
    let input = Box::new(Cursor::new(input.to_owned()));
    let opened = open(input, format, &temp_dir(), Box::new(move |it| sender.send(it).unwrap()));
    io::read_to_string(opened.unwrap().lines).unwrap();
    notes.into_iter().collect()
}

fn gzip(text: &str) -> Vec<u8> {
    let mut encoder = GzEncoder::new(Vec::new(), flate2::Compression::fast());
    encoder.write_all(text.as_bytes()).unwrap();
    encoder.finish().unwrap()
}

#[test]
fn a_csv_as_people_save_it_gives_the_rows_of_a_clean_one() {
    let format = Format::Csv(layout(&["id"], &["scans"], &["tags"]).trusting_quotes(true));
    let clean = "id,zip_code,kg,scans,tags\n00123,02134,6.5,3,\"a,b\"\n7,10001,,,\n";
    let expected = [
        json!({"table": "t", "key": "00123", "counters": {"scans": "3"}, "sets": {"tags": ["a", "b"]},
               "registers": {"id": "00123", "zip_code": "02134", "kg": 6.5}}),
        json!({"table": "t", "key": "7", "counters": {}, "sets": {},
               "registers": {"id": "7", "zip_code": "10001"}}),
    ];
    let quirks: [fn(&str) -> String; 8] = [
        |text| text.replace("id,zip_code", " ID,\"Zip Code\"").replace("scans", "Scans"),
        |text| text.replace("\"a,b\"", "\"[\"\"a\"\",\n\"\"b\"\"]\""),
        |text| text.replace("\n7", "\n\n,,,,\n \n7"),
        |text| format!("Shipments, by id,,,\n\n{text}"),
        |text| text.replace("tags\n", "tags,,\n").replace("\"\n", "\",,\n"),
        |text| text.trim_end().into(),
        |text| format!("sep=?\n{text}"),
        |text| format!("\u{feff}{text}"),
    ];
    for chosen in 0..1 << quirks.len() {
        let quirks = quirks.iter().enumerate().filter(|(bit, _)| chosen >> bit & 1 == 1);
        let text = quirks.fold(clean.to_owned(), |text, (_, quirk)| quirk(&text));
        for (delimiter, end) in [(",", "\n"), (";", "\r\n"), ("\t", "\r"), ("|", "\n")] {
            let text = text.replace(',', delimiter).replace('\n', end);
            let text = text.replace(&format!("a{delimiter}b"), "a,b");
            let text = text.replace(&format!("a\"\"{delimiter}"), "a\"\",");
            assert_eq!(rows(&*text, &format), expected, "{text:?}");
        }
    }
}

#[test]
fn padding_titles_and_repeated_headers_are_no_data() {
    let expected = rows("a,id,b\nx,1,\ny,2,3\n", &csv());
    for text in [
        "a, id, b\nx, \"1\", \ny, 2, 3\n",
        "a,id,b\nx, 1, \ny, 2, 3\n",
        "a, id, b,\nx, 1, ,\ny, 2, 3,\n",
        "a   | id | b\nx   | 1  |\n\"y\" |  2 | 3\n",
        "a,id,b\nx,1,\n\u{feff}\"a\",\"id\",\"b\"\r\ny,2,3\n",
        "a,id,b\nx,1,\nA,ID,B\ny,2,3\n",
        "a,id,b\nx,1,\nid,b,a\n2,3,y\n",
        "ID\na,id,b\nx,1,\ny,2,3\n",
        "ID,,\na,id,b\nx,1,\ny,2,3\n",
        ",Report,\na,id,b\nx,1,\n,Report,\na,id,b\ny,2,3\n",
    ] {
        assert_eq!(rows(text, &csv()), expected, "{text:?}");
    }
}

#[test]
fn what_only_resembles_padding_a_header_or_a_stray_quote_is_kept() {
    let text = "id,a,b\nS1,5\" pipe,x\nID, y,z\n3,\"two, or\nthree\",z\n";
    let cells =
        Vec::from_iter(rows(text, &multiline_csv()).iter().map(|it| it["registers"]["a"].clone()));
    assert_eq!(cells, ["5\" pipe", " y", "two, or\nthree"]);
    assert_eq!(
        notes(text, &multiline_csv()),
        "The column `a` keeps the spaces around its cells, as on line 3."
    );
}

#[test]
fn a_row_with_the_names_of_columns_or_an_address_of_two_lines_is_a_row() {
    for text in [
        "id,address,phone\n1,\"12 High St, Flat 2\nLondon, UK\",555\n2,x,5\n",
        "ID,Country\nFR,France\n\"ID\",Indonesia\n",
        ",id\n0,a\n1,b\n",
        "id,count\nthe,100\nid,7\n",
        "id,,state\n1,,WA\n2,,ID\n",
        "id,name,city,state\nS1,Jo,Kent,WA\nS2,Al,Boise,ID\n",
    ] {
        assert_eq!(rows(text, &multiline_csv()).len(), 2, "{text:?}");
    }
}

#[test]
fn a_title_that_names_the_key_is_not_taken_for_the_header() {
    for (text, line) in [
        ("Sorted by,id\nid,name\na,Jo\n", 2),
        ("Sorted by,id\n\nID,Name\na,Jo\n", 3),
        ("Sorted by,id\n\"id\",\"name\"\na,Jo\n", 2),
        ("Sorted by,id\nid,2026\na,7\n", 2),
        ("Sorted by,id\nMade by,Al\nid,name\na,Jo\n", 3),
        ("id,ascending\nName,ID\nJo,a\n", 2),
        ("Stock,sorted by,id\nid,name,city\na,Jo,Kent\n", 2),
    ] {
        let said = convert(text, &csv()).expect_err(text);
        assert!(said.starts_with(&format!("line {line}: it looks like a second header")), "{said}");
    }
    assert_eq!(rows("state,id\n\"ID\",a\n", &csv()).len(), 1);
}

#[test]
fn a_first_row_may_have_the_name_of_the_key() {
    for (key, text) in [
        ("email", "email,name,provider\nann@example.test,Ann,email\n"),
        ("email", "provider,email\nemail,ann@example.test\n"),
        ("id", "user,id,language\nann,17,id\n"),
        ("id", "user,language,id\nann,id,a\n"),
        ("id", "name,id,state\nAnn,C1,ID\n"),
        ("id", "id,state\nC1,ID\n"),
    ] {
        let format = Format::Csv(layout(&[key], &[], &[]));
        assert_eq!(rows(text, &format).len(), 1, "{text:?}");
        assert!(notes(text, &format).starts_with("Line 2 names the key too"), "{text:?}");
    }
}

#[test]
fn a_row_of_totals_is_noted() {
    assert_eq!(
        notes("id,n\na,1\nTotal,1\n", &csv()),
        "Line 3 may have totals, but is the row `Total`."
    );
}

#[test]
fn a_flag_says_which_line_is_the_header() {
    let text = "state,id\nid,name\na,Jo\n";
    let said = convert(text, &csv()).unwrap_err();
    assert!(said.contains("--header-line 1 if this is a row, or --header-line 2"), "{said}");
    let at = |line| Format::Csv(layout(&["id"], &[], &[]).with_header_line(Some(line)));
    let keys = |line| Vec::from_iter(rows(text, &at(line)).iter().map(|it| it["key"].clone()));
    assert_eq!((keys(1), keys(2)), (vec![json!("name"), json!("Jo")], vec![json!("a")]));
    assert_eq!(convert(text, &at(3)).unwrap_err(), "line 3: it is no header with `id`");
}

#[test]
fn different_parts_never_give_one_key() {
    let pieces = ["", "a", "/", "%", "2F", "25"];
    let texts = Vec::from_iter(
        (0..216).map(|it| [it % 6, it / 6 % 6, it / 36].map(|at| pieces[at]).concat()),
    );
    let texts = std::collections::BTreeSet::from_iter(texts);
    let pairs = texts.iter().flat_map(|a| texts.iter().map(move |b| json!({"a": a, "b": b})));
    let file = String::from_iter(pairs.map(|it| format!("{it}\n")));
    let all = rows(file, &Format::Objects(layout(&["a", "b"], &[], &[])));
    let keys = std::collections::BTreeSet::from_iter(all.iter().map(|it| it["key"].as_str()));
    assert_eq!(keys.len(), texts.len().pow(2));

    let format = Format::Csv(layout(&["a", "b"], &[], &[]));
    let text = "a,b\n5%,2026/x\ndocs/2026,x\n";
    let keys = Vec::from_iter(rows(text, &format).iter().map(|it| it["key"].clone()));
    assert_eq!(keys, ["5%/2026/x", "docs%2F2026/x"]);
    assert!(notes(text, &format).contains("`docs/2026` from `a` is written `docs%2F2026`"));
}

#[test]
fn stray_quotes_are_refused_also_around_rows_with_a_space_after_a_comma() {
    for text in [
        "id,a,b\n1,\"x, 2\n2,y,3\n3,5\",4\n",
        "id,a,b\n1, \"x, 2\n2, y, 3\n3, 5\", 4\n",
        "id,a,b\n1,\"Smith, Jo,2\n2,y,3\n3,5\",4\n",
    ] {
        let said = convert(text, &csv()).expect_err(text);
        assert!(
            said.starts_with("line 2: the quote of cell 2 is closed only on a later"),
            "{said}"
        );
    }
}

#[test]
fn stray_quotes_are_refused_whatever_lies_between_them_and_however_the_rows_end() {
    let ends = ["", ",", ",,"];
    for between in ["", " \n", "\t\n2,y,3\n", "2,y\n", "2,y,3,,\n", ",,\n", "Page 2\nid,a,b\n"] {
        for (header, first, last) in
            (0..27).map(|it| (ends[it % 3], ends[it / 3 % 3], ends[it / 9]))
        {
            let text = format!("id,a,b{header}\n1,\"x,2{first}\n{between}3,5\",4{last}\n");
            assert!(convert(&*text, &csv()).expect_err(&text).starts_with("line 2: "), "{text:?}");
        }
    }
    for (text, line) in [
        ("id,a,b\n1,\"x\n2,y,3\n3,5\",4\n", 2),
        ("id,a,b,\n1,\"x,2,\n3,y,5\",\n", 2),
        ("id,a\n\"1,\n2\",y\n", 2),
        ("id\n\"a\nb\n5\"\n", 2),
        ("id,\"a\n1,5\"\n2,y\n", 1),
    ] {
        let said = convert(text, &csv()).expect_err(text);
        assert!(said.starts_with(&format!("line {line}: the quote of cell")), "{said}");
    }
}

#[test]
fn a_set_in_another_programs_notation_is_refused() {
    let format = Format::Csv(layout(&["id"], &[], &["tags"]));
    let file = |cell: &str| format!("id,tags\n1,a\n2,\"{}\"\n", cell.replace('"', "\"\""));
    for cell in
        ["{a,b}", " {a}", "{}", "{\"a b\",c}", "(a, b)", "ARRAY[1,2]", "'a','b'", "\"a, b\",c"]
    {
        let said = convert(file(cell), &format).expect_err(cell);
        assert!(said.starts_with("line 3: `tags` has `"), "{said}");
    }
    let members = ["(new)", "box (large)", "5\"", "6\"", "'90s", ":)"];
    assert_eq!(rows(file(&members.join(", ")), &format)[1]["sets"]["tags"], json!(members));
}

#[test]
fn a_column_of_sets_has_one_kind_of_separator() {
    let format = Format::Csv(layout(&["id"], &[], &["a", "b"]));
    for (text, line) in [("1,\"Doe, Jo; Al\",\n", 2), ("1,x|y,\n2,\"Doe, Jo\",\n", 3)] {
        let said = convert(format!("id,a,b\n{text}"), &format).expect_err(text);
        assert!(said.starts_with(&format!("line {line}: `a` has `Doe, Jo")), "{said}");
    }
    let rows = rows("id,a,b\n1,x;y,x|y\n2,\"[1,2]\",z\n", &format);
    assert_eq!(rows[0]["sets"], json!({"a": ["x", "y"], "b": ["x", "y"]}));
}

#[test]
fn a_line_above_the_header_is_refused_if_it_may_be_a_row_and_else_noted() {
    for text in [
        "ams,booked,5\nid,a,b\n",
        "ams,,5\nid,a,b\n",
        "ams, booked, 5\nid,a,b\n",
        "ams, booked, \nid,a,b\n",
        "ams\nid\nlon\n",
        "code,country\nFR,France\nID,Indonesia\nIT,Italy\n",
    ] {
        let said = convert(text, &csv()).expect_err(text);
        assert!(said.starts_with("line 1: it may be a row, but the header"), "{said}");
    }
    let said = notes("Stock,,\n\nid,a,b\n1,2,3\n", &csv());
    assert_eq!(said, "The line with `Stock` is above the header, and is left out.");
}

#[test]
fn one_number_with_a_decimal_comma_puts_the_points_of_its_file_in_doubt() {
    let file = |price| format!("id|kg|price\na|1.250|{price}\nb|980|n/a\n");
    for price in ["1.234,50", "12,50", "-1 234,5", "12,50 €", "1.234,500", "0,500", "1.234.567"] {
        let said = convert(file(price), &csv()).expect_err(price);
        assert!(said.starts_with("line 2: the point of `1.250`"), "{said}");
    }
    for price in ["1,234.50", "1,234", "1,2,3", "3, 4", "10.100.200.250", "see parts 1,2"] {
        assert_eq!(rows(file(price), &csv())[0]["registers"]["kg"], 1.25, "{price}");
    }
}

#[test]
fn a_value_of_several_lines_is_taken_only_on_request() {
    for value in ["Jo Smith\n12 High St,Flat 2\nLondon", "x\n2,y", "pipe\n2,nail,5", "a\rb"] {
        let text = format!("id,a\n1,\"{value}\"\n");
        assert!(convert(&*text, &csv()).unwrap_err().ends_with("add --multiline"));
        assert_eq!(rows(text, &multiline_csv())[0]["registers"]["a"], value);
    }
}

#[test]
fn the_last_cell_of_a_column_decides_its_type_as_the_first_does() {
    let filler = String::from_iter((0..20_000).map(|it| format!("{it};{:60};;7\n", "x")));
    let text = format!("id;a;kg;zip\n{filler}S1;x;6,5;02134\n");
    let rows = rows(text, &csv());
    assert_eq!(rows[0]["registers"]["zip"], "7");
    assert_eq!(rows[20_000]["registers"]["kg"], 6.5);
}

#[test]
fn a_point_before_three_digits_is_a_fraction_only_if_the_file_shows_that() {
    for text in ["id,kg\na,1.250\n", "id;kg;m\na;1.250;0.5\n", "id;kg;m\na;1.250;6,5\nb;2.5;7\n"] {
        assert_eq!(rows(text, &csv())[0]["registers"]["kg"], 1.25, "{text:?}");
    }
    for text in ["id;kg\na;1.250\n", "id\tkg\tm\na\t1.250\t6,5\n", "id,kg,m\na,1.250,\"6,5\"\n"] {
        let said = convert(text, &csv()).unwrap_err();
        assert!(said.starts_with("line 2: the point of `1.250` in the column `kg`"), "{said}");
    }
    let counted = Format::Csv(layout(&["id"], &["n"], &[]));
    assert!(convert("id,n\na,12.000\n", &counted).unwrap_err().contains("without separators"));
    assert_eq!(rows("id,n\na,12.0\n", &counted).len(), 1);
}

#[test]
fn any_name_is_made_into_that_of_a_field() {
    let format = Format::Csv(layout(&["Order #"], &[], &[]));
    let text = ",Order #,Weight (kg),Straße\n0,S1,3,Ring\n";
    let expected = json!({"column_1": 0, "Order": "S1", "weight_kg": 3, "strasse": "Ring"});
    assert_eq!(rows(text, &format)[0]["registers"], expected);
    assert!(notes(text, &format).contains("`Weight (kg)` is the field `weight_kg`"));

    let format = Format::Objects(layout(&["id"], &[], &[]));
    let text = "{\"id\":1,\"State#Date\":2}\n";
    assert_eq!(rows(text, &format)[0]["registers"], json!({"id": 1, "State_Date": 2}));
    let said = convert(format!("{text}{{\"id\":2,\"State Date\":3}}"), &format).unwrap_err();
    assert!(said.starts_with("line 2: `State#Date` and `State Date` would both be"), "{said}");
    assert!(convert("{\"id\":1,\"type\":1}\n{\"id\":2,\"@type\":2}", &format).is_err());
}

#[test]
fn a_flag_that_names_no_property_is_refused() {
    let format = Format::Objects(layout(&["id"], &["scans"], &[]));
    let said = |text: &str| convert(text, &format).unwrap_err();
    assert!(said(r#"{"id":1,"Scans":3}"#).starts_with("line 1: it has `Scans`, but a flag"));
    assert!(said(r#"{"id":1,"scan":3}"#).starts_with("no record has `scans`"));
    assert_eq!(rows("\u{feff}{\"id\":1}\n\u{feff}{\"id\":2,\"scans\":3}", &format).len(), 2);
}

#[test]
fn a_column_of_numbers_is_read_as_such_or_a_note_names_the_cell() {
    for (cells, expected, note) in [
        (["6.5E+00", "7"], json!([6.5, 7]), ""),
        (["2.5", "1.25E7"], json!([2.5, 1.25e7]), ""),
        (["1e5", "-.5"], json!([1e5, -0.5]), ""),
        (["+2", "\u{2212}3"], json!([2, -3]), ""),
        (["5.", ".25"], json!([5, 0.25]), ""),
        (["0,750", "1,250"], json!([0.75, 1.25]), "with a decimal comma: line 2 has `0,750`."),
        (["1234,567", "7"], json!([1234.567, 7]), "with a decimal comma: line 2 has `1234,567`."),
        (
            ["+49301", "7"],
            json!(["+49301", "7"]),
            "as text, also its numbers: line 2 has `+49301`.",
        ),
        (["1.", "2."], json!(["1.", "2."]), "as text, also its numbers: line 2 has `1.`."),
        (["a", "b"], json!(["a", "b"]), ""),
        (["1,234", "-6,5"], json!([1.234, -6.5]), "with a decimal comma: line 2 has `1,234`."),
        (["1,234", "7"], json!(["1,234", "7"]), "as text, also its numbers: line 2 has `1,234`."),
        (["6.5", "6,5"], json!(["6.5", "6,5"]), "as text, also its numbers: line 3 has `6,5`."),
        (["7", "12E34"], json!(["7", "12E34"]), "as text, also its numbers: line 3 has `12E34`."),
    ] {
        let text = format!("id;kg\na;{}\nb;{}\n", cells[0], cells[1]);
        let values = rows(&*text, &csv()).into_iter().map(|row| row["registers"]["kg"].clone());
        assert_eq!(Value::from_iter(values), expected);
        let notes = notes(&text, &csv());
        assert_eq!(notes.trim_start_matches("The column `kg` is read "), note);
    }
    assert_eq!(rows("id;kg;m\na;1,250;6,5\n", &csv())[0]["registers"]["kg"], 1.25);
}

#[test]
fn telephone_numbers_never_lose_their_plus_silently() {
    let column = |cells: [&str; 2]| format!("id,n\na,{}\nb,{}\n", cells[0], cells[1]);
    let error = convert(column(["+4930123456", "+1.4155551234"]), &csv()).unwrap_err();
    assert!(error.contains("write it as +14155551234 or as 1.4155551234"), "{error}");
    assert_eq!(
        rows(column(["+4930123456", "+14155551234"]), &csv())[1]["registers"]["n"],
        "+14155551234"
    );
    for cells in [["+44.2071234567", "+1.4155551234"], ["+4930123456", "-5"]] {
        assert!(notes(&column(cells), &csv()).contains("keep no `+`"), "{cells:?}");
    }
    assert_eq!(notes(&column(["+2.5", "+151.25"]), &csv()), "");
}

#[test]
fn a_row_comes_out_on_the_line_where_its_record_began() {
    for end in ["\n", "\r\n", "\r"] {
        let text = "title\nid,note\n\n1,\"two\nlines\"\n2,x".replace('\n', end);
        let lines = convert(text, &multiline_csv()).unwrap();
        let filled = lines.split('\n').zip(1..).filter(|(line, _)| !line.is_empty());
        assert_eq!(Vec::from_iter(filled.map(|(_, number)| number)), [4, 6], "{end:?}");
    }
}

#[test]
fn an_ambiguous_csv_is_refused_with_its_line_and_the_cause() {
    for (text, expected) in [
        (&b"key,a\n1,2\n"[..], "line 1: no header in the first 20 lines has `id`"),
        (b"\nid,a,A\n", "line 2: two columns are named `a`"),
        (b"id,a;id\n", "line 1: the delimiter may be ',' or ';'"),
        (b"id,a,b\n1,\"x,2\n2,y,3\n3,\"z\",4\n", "line 2: cell 2 begins with a quote, and goes on"),
        (b"id\ta\n1\t\"Big\" Joe\n", "line 2: cell 2 begins with a quote, and goes on"),
        (
            b"id,a,b\n1,\"x,2\n2,y,3\n3,5\",4\n",
            "line 2: the quote of cell 2 is closed only on a later",
        ),
        (b"id,a,b\n1,Smith, John,\n", "line 2: cell 4 is in no column"),
        (b"id,a\n1,2\nid,b\n", "line 3: it looks like a second header"),
        (b"id,a,b\n1,2,3\nb,ID,c\n", "line 3: it looks like a second header"),
        (b"id,a\nS1,2\nkg,id\n", "line 3: it looks like a second header"),
        (b"id,a\n1,\"pipe\n2,nail 5\"\n", "line 2: the quote of cell 2 is closed only"),
        (b"ID,report\nid,a\n", "line 2: it looks like a second header"),
        (b"id,a\n1,2\n2 ,3\n", "line 3: the key `2 ` has spaces"),
        (b"id,caf\xe9\n", "line 1: it is not UTF-8"),
        (b"BZh91AY&SY", "it is compressed with bzip2"),
        (b"id,a\r\n1,2\r\n2,3,4\r\n", "line 3: cell 3 is in no column"),
        (b"id,a,b\n1,2\n", "line 2: it ends after 2 cells, before the column `b`"),
        (b"id,a\n,2\n", "line 2: it has no value for the key `id`"),
        (b"id,a\n1,\"x\n2,y\n", "line 2: a quote is never closed"),
        (b"id,a\n1,caf\xe9\n", "line 2: it is not UTF-8"),
        (b"\xff\xfei\0d\0", "it is UTF-16"),
        (b"PAR1\x15\x04", "it is Parquet"),
    ] {
        let said = convert(text, &csv()).unwrap_err();
        assert!(said.starts_with(expected), "{said}");
    }
    let said = convert("id,scan\n", &Format::Csv(layout(&["id"], &["scans"], &[]))).unwrap_err();
    assert_eq!(said, "line 1: the header has no column `scans`");
}

#[test]
fn an_endless_record_is_refused() {
    for format in [csv(), Format::DynamoDb(layout(&["id"], &[], &[]))] {
        let start = if matches!(format, Format::Csv(_)) { "id\n\"" } else { "\n{" };
        let endless = start.as_bytes().chain(io::repeat(b'x'));
        let said = convert_stream(Box::new(endless), &format).unwrap_err();
        assert!(said.starts_with("line 2: it is longer than 4 MiB"), "{said}");
    }
}

#[test]
fn a_dynamodb_item_loses_its_types_and_no_digit() {
    let item = json!({"Item": {
        "pk": {"S": "a"}, "sk": {"N": "7"}, "n": {"N": "3"}, "tags": {"NS": ["1", "2"]},
        "map": {"M": {"list": {"L": [{"NULL": true}, {"BOOL": false}, {"B": "AA=="}]}}},
        "exact": {"N": "0.12345678901234567890123456789"},
    }});
    let format = Format::DynamoDb(layout(&["pk", "sk"], &["n"], &[]));
    assert_eq!(
        convert(item.to_string(), &format).unwrap(),
        r#"{"table":"t","key":"a/7","registers":{"exact":0.12345678901234567890123456789,"map":{"list":[null,false,"AA=="]},"pk":"a","sk":7},"counters":{"n":3},"sets":{"tags":[1,2]}}"#.to_owned() + "\n"
    );
    let said = convert(r#"{"Item":{"pk":{"N":"true"}}}"#, &format).unwrap_err();
    assert!(said.starts_with("line 1: a value of the type N is no number"), "{said}");
}

#[test]
fn gzip_is_read_through_every_member_and_must_be_whole() {
    let format = Format::Objects(layout(&["id"], &[], &[]));
    let mut bytes = [gzip("{\"id\": 1}\n"), gzip("{\"id\": \"b\"}\n")].concat();
    let keys = Vec::from_iter(rows(bytes.clone(), &format).iter().map(|row| row["key"].clone()));
    assert_eq!(keys, ["1", "b"]);
    for _ in 0..12 {
        bytes.pop();
        assert!(convert(bytes.clone(), &Format::Rows).is_err());
    }
}
