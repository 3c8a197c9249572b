//! The folder of golden files: one for each version of each format, and a list of those released.

use std::fs;
use std::path::PathBuf;

use meridian_model::Format;

/// Names the golden files that may never change, one to a line.
const RELEASED: &str = "RELEASED";
const SHOWN_CHARACTERS: usize = 160;

pub struct Golden(pub PathBuf);

impl Golden {
    /// Says how `text` differs from the file of the format's version, and what to do about that.
    pub fn check(&self, format: Format, text: &str) -> Result<(), String> {
        let (name, recorded) = (file_name(format), self.read(&file_name(format)));
        if recorded == text {
            return Ok(());
        }
        let advice = match self.is_released(format) {
            true => "It has been released: raise its version in crates/model/src/format.rs, and",
            false => "It has not been released: if you meant to change it,",
        };
        let (was, now) = (first_missing(&recorded, text), first_missing(text, &recorded));
        Err(format!(
            "{name} no longer describes its format.\n  - {was}\n  + {now}\n\
             {advice} run `cargo xtask record-formats`."
        ))
    }

    /// Makes [`Golden::check`] pass, unless that would change a version that has been released.
    pub fn record(&self, format: Format, text: &str) -> Result<(), String> {
        if self.is_released(format) {
            return self.check(format, text);
        }
        fs::write(self.0.join(file_name(format)), text).map_err(|error| error.to_string())
    }

    fn is_released(&self, format: Format) -> bool {
        self.read(RELEASED).lines().any(|line| line.trim() == file_name(format))
    }

    fn read(&self, name: &str) -> String {
        fs::read_to_string(self.0.join(name)).unwrap_or_default()
    }
}

fn file_name(format: Format) -> String {
    format!("{}-{}.txt", format.name(), format.version())
}

/// The start of the first line of `text` that `other` lacks.
fn first_missing(text: &str, other: &str) -> String {
    let line = text.lines().find(|line| other.lines().all(|theirs| theirs != *line));
    line.unwrap_or_default().chars().take(SHOWN_CHARACTERS).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_version_can_be_recorded_again_only_until_it_is_released() {
        let dir = tempfile::tempdir().unwrap();
        let (golden, format) = (Golden(dir.path().into()), Format::Bookmark);
        assert!(golden.check(format, "first").unwrap_err().contains("record-formats"));
        for text in ["first", "second"] {
            assert_eq!((golden.record(format, text), golden.check(format, text)), (Ok(()), Ok(())));
        }
        fs::write(dir.path().join(RELEASED), file_name(format)).unwrap();
        assert!(golden.record(format, "third").unwrap_err().contains("raise its version"));
        assert_eq!(golden.check(format, "second"), Ok(()));
    }
}
