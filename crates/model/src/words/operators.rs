//! Recognises the operators of search engines, which Meridian's searches do not have.
//!
//! A search ignores punctuation and requires every word, so `frozen -fish` would find only frozen
//! fish. Such a search is refused, since its hits would not be those that its author meant.

/// Returns the first part of a search's text that reads as an operator, and what to write instead.
pub(crate) fn find_operator(text: &str) -> Option<(&str, &'static str)> {
    let has_several_parts = text.split_whitespace().nth(1).is_some();
    let mut has_open_quote = false;
    text.split_whitespace().find_map(|part| {
        let bare = part.trim_start_matches('(').trim_end_matches(')');
        let closes_phrase = has_open_quote && bare.ends_with(['"', '”']);
        has_open_quote =
            (has_open_quote || bare.starts_with(['"', '“'])) && !bare.ends_with(['"', '”']);
        let advice = if has_several_parts && matches!(bare, "OR" | "AND" | "NOT") {
            "a hit has every word. To look for that word itself, write it in lower case"
        } else if has_several_parts && matches!(bare, "|" | "||") {
            "a hit has every word. Search for each alternative by itself"
        } else if excludes_a_word(bare) {
            "a search cannot exclude a word. To look for the word, leave out the sign before it"
        } else if has_wildcard(bare) {
            "a search finds only whole words. Leave out the asterisk"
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
    let rest = part.strip_prefix(['-', '!']).unwrap_or_default();
    rest.trim_start_matches(['"', '“', '(']).starts_with(char::is_alphabetic)
}

/// An asterisk between two digits is a multiplication sign, as in `120*80`.
fn has_wildcard(part: &str) -> bool {
    let multiplies = |at: usize| {
        part[..at].ends_with(char::is_numeric) && part[at + 1..].starts_with(char::is_numeric)
    };
    part.contains(char::is_alphanumeric) && part.match_indices('*').any(|(at, _)| !multiplies(at))
}
