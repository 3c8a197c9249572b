//! Recognises the operators of search engines, which Meridian's searches do not have.
//!
//! A search ignores punctuation and requires every word, so `frozen -fish` would find only frozen
//! fish. Such a search is refused, since its hits would not be those that its author meant.

use unicode_properties::{GeneralCategory, UnicodeGeneralCategory};

/// Each language pairs these in its own way, so any may open a phrase or close it.
const QUOTES: [char; 13] = ['"', '“', '”', '„', '‟', '«', '»', '‹', '›', '「', '」', '『', '』'];

/// Returns the first part of a search's text that reads as an operator, and what to write instead.
pub(crate) fn find_operator(text: &str) -> Option<(&str, &'static str)> {
    let parts = || text.split(|it: char| it.is_whitespace() || matches!(it, ',' | ';'));
    let has_several_parts = parts().filter(|part| !part.is_empty()).nth(1).is_some();
    let mut has_open_quote = false;
    parts().find_map(|part| {
        let bare = part.trim_start_matches('(').trim_end_matches([')', '.', ':']);
        let closes_phrase = has_open_quote && bare.ends_with(QUOTES);
        let opened = bare.strip_prefix(QUOTES);
        has_open_quote |= opened.is_some_and(|rest| !rest.contains(QUOTES));
        let advice = if has_several_parts && matches!(bare, "OR" | "AND" | "NOT") {
            "a hit has every word. To look for that word itself, write it in lower case"
        } else if bare.contains('|') && (has_several_parts || bare.contains(char::is_alphanumeric))
        {
            "a hit has every word. Search for each alternative by itself"
        } else if excludes_a_word(bare) {
            "a search cannot exclude a word. To look for the word, leave out the sign before it"
        } else if has_wildcard(bare) {
            "a search finds only whole words. Leave out the asterisk or the question mark"
        } else if closes_phrase {
            "a hit has every word in any order, and not as a phrase. Leave out the quotation marks"
        } else {
            return None;
        };
        Some((part, advice))
    })
}

/// A minus sign before a digit belongs to a number, as in `-18°C`.
fn excludes_a_word(part: &str) -> bool {
    let is_sign = |it: char| {
        matches!(it, '!' | '−') || it.general_category() == GeneralCategory::DashPunctuation
    };
    let rest = part.strip_prefix(is_sign).unwrap_or_default();
    rest.trim_start_matches(|it| it == '(' || QUOTES.contains(&it)).starts_with(char::is_alphabetic)
}

/// An asterisk between two digits is a multiplication sign, as in `120*80`. A question mark stands for
/// a letter only inside a word.
fn has_wildcard(part: &str) -> bool {
    let is_between = |at: usize, is_kind: fn(char) -> bool| {
        part[..at].ends_with(is_kind) && part[at + 1..].trim_start_matches('?').starts_with(is_kind)
    };
    let has_asterisk = part.match_indices('*').any(|(at, _)| !is_between(at, char::is_numeric));
    (has_asterisk && part.contains(char::is_alphanumeric))
        || part.match_indices('?').any(|(at, _)| is_between(at, char::is_alphanumeric))
}
