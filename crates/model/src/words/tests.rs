//! Which searches find which texts.

use proptest::prelude::*;
use unicode_normalization::UnicodeNormalization;

use super::{estimate, visit_indexed, wanted};

fn indexed(text: &str) -> Vec<String> {
    let mut words = Vec::new();
    visit_indexed(text, |word| words.push(word.to_owned()));
    words
}

fn finds(search: &str, text: &str) -> bool {
    let (wanted, indexed) = (wanted(search), indexed(text));
    assert!(!wanted.is_empty(), "{search:?} has no word");
    wanted.iter().all(|word| indexed.contains(word))
}

#[test]
fn case_form_and_accents_do_not_matter() {
    let same = [
        ("Malmö", "MALMO"),
        ("İZMİR", "izmir"),
        ("fındık", "FINDIK"),
        ("Hafenstraße", "HAFENSTRASSE"),
        ("Göteborg", "Go\u{308}teborg"),
        ("Łódź", "lodz"),
        ("KØBENHAVN", "kobenhavn"),
        ("Næstved", "naestved"),
        ("Đà Nẵng", "da nang"),
        ("Πειραιάς", "ΠΕΙΡΑΙΑΣ"),
        ("Орёл", "орел"),
        ("مِينَاء", "ميـــناء"),
        ("חֵיפָה", "חיפה"),
        ("ＭＲＬＵ１２３", "mrlu123"),
        ("ｺﾝﾃﾅﾔｰﾄﾞ", "コンテナヤード"),
        ("ﬁsh", "fish"),
        ("con\u{ad}tainer", "container"),
        ("40m³", "40M3"),
        ("⼭", "山"),
    ];
    for (one, other) in same {
        assert!(finds(one, other) && finds(other, one), "{one} and {other}");
    }
}

#[test]
fn marks_that_make_letters_do_matter() {
    let different = [
        ("काम", "कम"),
        ("कुल", "कल"),
        ("ガス", "カス"),
        ("ข้าว", "ขาว"),
        ("мой", "мои"),
        ("її", "іі"),
        ("கல்", "கல"),
    ];
    for (one, other) in different {
        assert!(!finds(one, other) && !finds(other, one), "{one} and {other}");
    }
    assert_eq!(indexed("मुंबई बंदरगाह"), ["मुंबई", "बंदरगाह"]);
    assert!(!finds("go", "Go\u{308}teborg"));
}

#[test]
fn punctuation_and_signs_end_a_word() {
    assert_eq!(indexed("PO_17.5—don’t"), ["po", "17", "5", "don", "t"]);
    assert_eq!(indexed("Acme™ a\u{200b}b 3½"), ["acme", "a", "b", "3", "1", "2"]);
    for wordless in ["", " ", "☢", "❤\u{fe0f}", "\u{301}", "。、", "\u{200d}"] {
        assert_eq!((wanted(wordless), indexed(wordless)), (vec![], vec![]), "{wordless:?}");
    }
}

#[test]
fn a_phrase_without_spaces_is_found_by_every_part_of_it() {
    for phrase in ["冷冻鱼从上海港到宁波港", "横浜港のコンテナヤードに到着", "부산항에서"]
    {
        let letters = Vec::from_iter(phrase.chars());
        for part in (1..=letters.len()).flat_map(|length| letters.windows(length)) {
            assert!(finds(&String::from_iter(part), phrase), "{part:?}");
        }
    }
    assert!(finds("กรุงเทพ", "ท่าเรือกรุงเทพมหานคร"));
    assert!(!finds("海上", "上海港") && !finds("青岛", "上海港") && !finds("上港", "上海港"));
}

#[test]
fn a_container_number_inside_a_phrase_is_one_word() {
    for text in ["集装箱MRLU1234567已到港", "コンテナMRLU1234567が", "MRLU1234567은"] {
        assert!(finds("mrlu1234567", text) && finds(text, text), "{text}");
        assert!(!finds("MRLU123", text), "{text}");
    }
    assert_eq!(indexed("箱A1已到"), ["箱", "a1", "已", "到", "已到"]);
    assert_eq!(wanted("箱A1已到港"), ["箱", "a1", "已到", "到港"]);
}

#[test]
fn every_character_has_the_words_of_its_other_cases() {
    for character in '\0'..='\u{1ffff}' {
        let cases = [character.to_uppercase().to_string(), character.to_lowercase().to_string()];
        for case in cases.iter().filter(|case| !case.chars().eq([character])) {
            assert_eq!(indexed(case), indexed(&character.to_string()), "{character:?}");
        }
    }
}

const MIXED: &str = "([a-zA-Z0-9 .=À-žЀ-џ가-갛ぁ-ヿ一-丐ก-๎क-्\u{300}-\u{338}ἀ-ᾯ]|\\PC){0,12}";

proptest! {
    #[test]
    fn canonically_equal_texts_have_the_same_words(text in MIXED) {
        let words = indexed(&text);
        prop_assert_eq!(&words, &indexed(&String::from_iter(text.nfc())));
        prop_assert_eq!(&words, &indexed(&String::from_iter(text.nfd())));
    }

    #[test]
    fn a_text_finds_itself(text in MIXED) {
        prop_assert!(indexed(&text).is_empty() || finds(&text, &text));
    }

    #[test]
    fn the_estimate_is_exact_for_ascii_and_no_less_for_ideographs(
        ascii in "[\\x00-\\x7f]{0,40}",
        chinese in "[一-龥，]{0,40}",
    ) {
        prop_assert_eq!(estimate(&ascii), indexed(&ascii).len());
        prop_assert!(estimate(&chinese) >= indexed(&chinese).len());
    }
}
