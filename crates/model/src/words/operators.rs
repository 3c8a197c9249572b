//! Recognises the operators of search engines, which Meridian's searches do not have.
//!
//! A search ignores punctuation and requires every word, so `frozen -fish` would find only frozen
//! fish. Such a search is refused, since its hits would not be those that its author meant.

use unicode_properties::{GeneralCategory, UnicodeGeneralCategory};

/// Each language pairs these in its own way, so any may open a phrase or close it.
const QUOTES: &str = "\"“”„‟＂«»‹›「」『』";
/// These are apostrophes too, and stand for feet.
const SINGLE_QUOTES: &str = "'‘’‚‛＇";

fn is_quote(it: char) -> bool {
    QUOTES.contains(it) || SINGLE_QUOTES.contains(it)
}

/// Returns the first part of a search's text that reads as an operator, and what to write instead.
pub(crate) fn find_operator(text: &str) -> Option<(&str, &'static str)> {
    let parts = || text.split(|it: char| it.is_whitespace() || matches!(it, ',' | ';'));
    let has_several_parts = parts().filter(|part| !part.is_empty()).nth(1).is_some();
    let mut has_open_quote = false;
    parts().find_map(|part| {
        let bare = part.trim_start_matches('(').trim_end_matches([')', '.', ':']);
        let quoted = part.trim_matches(|it: char| !it.is_alphanumeric() && !is_quote(it));
        let closes_phrase = has_open_quote && closes_a_quote(quoted);
        has_open_quote |= leaves_a_quote_open(quoted);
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

/// A single mark closes no double one, and an apostrophe inside a word closes nothing.
fn leaves_a_quote_open(part: &str) -> bool {
    let rest = part.trim_start_matches(is_quote);
    let closes = |&(at, mark): &(usize, &str)| {
        QUOTES.contains(mark) || !rest[at + mark.len()..].starts_with(char::is_alphanumeric)
    };
    [QUOTES, SINGLE_QUOTES].into_iter().any(|marks| {
        let is_mark = |it: char| marks.contains(it);
        let opened = part[..part.len() - rest.len()].matches(is_mark).count();
        opened > rest.match_indices(is_mark).filter(closes).count()
    })
}

/// `40'` is a length, though `'s-Hertogenbosch` may come before it.
fn closes_a_quote(part: &str) -> bool {
    let feet = part.strip_suffix(|it| SINGLE_QUOTES.contains(it));
    part.ends_with(is_quote) && !feet.is_some_and(|it| it.ends_with(char::is_numeric))
}

/// A minus sign before a digit belongs to a number, as in `-18°C`.
fn excludes_a_word(part: &str) -> bool {
    let is_sign = |it: char| {
        matches!(it, '!' | '−') || it.general_category() == GeneralCategory::DashPunctuation
    };
    let rest = part.strip_prefix(is_sign).unwrap_or_default();
    rest.trim_start_matches(|it| it == '(' || is_quote(it)).starts_with(char::is_alphabetic)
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
