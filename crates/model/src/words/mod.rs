//! The one definition of a text's words, for the index and for searches.
//!
//! A word is a run of letters, digits and their marks, after Unicode's compatibility normalisation
//! and case folding, and without its accents. In scripts that are written without spaces no
//! dictionary is asked, since it would cut a phrase and a search for part of it differently. Their
//! graphemes are indexed alone and in overlapping pairs, so that every part of a phrase finds it.
//!
//! Unicode's tables come from libraries, and never from the compiler's own. **What this module gives
//! is part of the `index` format,** whose golden file has a hash of every character's words. No
//! verdict may depend on it.

mod operators;
#[cfg(test)]
mod tests;

use unicase::UniCase;
use unicode_normalization::UnicodeNormalization;
use unicode_properties::{GeneralCategory, GeneralCategoryGroup, UnicodeGeneralCategory};
use unicode_script::{Script, UnicodeScript};
use unicode_segmentation::UnicodeSegmentation;

pub(crate) use self::operators::find_operator;

const SEPARATOR: char = ' ';
const ZERO_WIDTH_SPACE: char = '\u{200b}';
/// It only stretches an Arabic word.
const TATWEEL: char = '\u{640}';
const BREVE: char = '\u{306}';
const DIAERESIS: char = '\u{308}';

/// Visits the words by which `text` can be found. They may repeat.
pub fn visit_indexed(text: &str, mut visit: impl FnMut(&str)) {
    segment(&fold(text), |word, cuts| {
        let parts = cuts.windows(2).chain(cuts.windows(3));
        parts.for_each(|part| visit(&word[part[0]..part[part.len() - 1]]));
    });
}

/// The words that a hit of a search for `text` must all have.
pub fn wanted(text: &str) -> Vec<String> {
    let mut words = Vec::new();
    segment(&fold(text), |word, cuts| {
        let parts = cuts.windows(cuts.len().min(3));
        words.extend(parts.map(|part| word[part[0]..part[part.len() - 1]].to_owned()));
    });
    words
}

/// How many words `text` has, if a phrase without spaces counts as one.
pub fn count(text: &str) -> usize {
    fold(text).split(SEPARATOR).filter(|word| !word.is_empty()).count()
}

/// About how many words [`visit_indexed`] gives, for far less work. It is exact for ASCII.
pub fn estimate(text: &str) -> usize {
    let runs = text.split(|it: char| !it.is_alphanumeric()).filter(|run| !run.is_empty());
    let count = |run: &str| match run.is_ascii() {
        true => 1,
        false => 1 + 2 * run.chars().filter(|it| is_unspaced(*it)).count(),
    };
    runs.map(count).sum()
}

/// Visits each stretch of a word that is all in spaced scripts, or all in unspaced ones: with the
/// word, and the offsets at which the stretch begins, may be cut, and ends.
fn segment(folded: &str, mut visit: impl FnMut(&str, &[usize])) {
    let mut cuts = Vec::new();
    for word in folded.split(SEPARATOR).filter(|word| !word.is_empty()) {
        if !word.chars().any(is_unspaced) {
            visit(word, &[0, word.len()]);
            continue;
        }
        let mut was_unspaced = false;
        cuts.clear();
        for (offset, grapheme) in word.grapheme_indices(true).chain([(word.len(), "")]) {
            let is_unspaced = grapheme.chars().next().map(is_unspaced);
            let ends_stretch = offset > 0 && is_unspaced != Some(was_unspaced);
            if offset == 0 || was_unspaced || ends_stretch {
                cuts.push(offset);
            }
            if ends_stretch {
                visit(word, &cuts);
                cuts.drain(..cuts.len() - 1);
            }
            was_unspaced = is_unspaced == Some(true);
        }
    }
}

/// Whether this letter is of a script whose words may follow each other with no space.
fn is_unspaced(letter: char) -> bool {
    use Script::{Bopomofo, Han, Hangul, Hiragana, Katakana, Khmer, Lao, Myanmar, Thai, Yi};
    match letter {
        // Thai comes first of them.
        ..'\u{e00}' => false,
        // Several of those scripts share these, so Unicode gives them none.
        'ー' | '〆' => true,
        _ => {
            matches!(
                letter.script(),
                Han | Hiragana | Katakana | Hangul | Bopomofo | Yi | Thai | Lao | Khmer | Myanmar
            ) && letter.general_category() != GeneralCategory::DecimalNumber
        }
    }
}

/// Gives one spelling for all that count as the same, with [`SEPARATOR`] between the words.
fn fold(text: &str) -> String {
    let decomposed = String::from_iter(without_signs(text).nfkd());
    let (mut bare, mut base) = (String::with_capacity(decomposed.len()), None);
    for next in UniCase::unicode(decomposed).to_folded_case().chars() {
        match next.general_category_group() {
            GeneralCategoryGroup::Mark => {
                bare.extend(base.filter(|base| !is_accent(next, *base)).map(|_| next));
            }
            GeneralCategoryGroup::Letter | GeneralCategoryGroup::Number => {
                base = Some(next);
                push_plain(next, &mut bare);
            }
            _ => {
                base = None;
                bare.push(SEPARATOR);
            }
        }
    }
    bare.nfc().collect()
}

/// Drops what is invisible, and keeps a sign from being spelled out into its neighbour: `Acme™` is
/// not `AcmeTM`, and `3½` has no `31`.
fn without_signs(text: &str) -> impl Iterator<Item = char> {
    use GeneralCategory::{CurrencySymbol, Format, MathSymbol, ModifierSymbol, OtherSymbol};
    let spell = |next: char| match next {
        ZERO_WIDTH_SPACE => [Some(SEPARATOR), None],
        TATWEEL => [None, None],
        '¼'..='¾' | '⅐'..='⅟' => [Some(SEPARATOR), Some(next)],
        // Each of these two ligatures is a whole phrase.
        '\u{fdfa}' | '\u{fdfb}' => [Some(SEPARATOR), None],
        // These selectors choose only a glyph.
        '\u{180b}'..='\u{180f}' | '\u{fe00}'..='\u{fe0f}' | '\u{e0100}'..='\u{e01ef}' => {
            [None, None]
        }
        _ => match next.general_category() {
            Format => [None, None],
            // Radicals are symbols too, but stand in for their ideographs.
            MathSymbol | CurrencySymbol | ModifierSymbol | OtherSymbol
                if next.script() != Script::Han =>
            {
                [Some(SEPARATOR), None]
            }
            _ => [Some(next), None],
        },
    };
    text.chars().flat_map(spell).flatten()
}

/// In other scripts a mark is a vowel, a tone or a change of consonant, and is never left off.
fn is_accent(mark: char, base: char) -> bool {
    let makes_a_letter = matches!((base, mark), ('и' | 'у', BREVE) | ('і', DIAERESIS));
    !makes_a_letter
        && matches!(
            base.script(),
            Script::Common
                | Script::Latin
                | Script::Greek
                | Script::Cyrillic
                | Script::Arabic
                | Script::Hebrew
                | Script::Syriac
        )
}

/// Unicode does not decompose these letters, though a keyboard without them has a usual spelling.
fn push_plain(letter: char, text: &mut String) {
    match letter {
        'æ' => text.push_str("ae"),
        'œ' => text.push_str("oe"),
        'þ' => text.push_str("th"),
        'đ' | 'ð' => text.push('d'),
        'ħ' => text.push('h'),
        'ı' => text.push('i'),
        'ł' => text.push('l'),
        'ø' => text.push('o'),
        'ŧ' => text.push('t'),
        _ => text.push(letter),
    }
}
