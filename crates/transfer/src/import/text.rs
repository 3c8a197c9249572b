//! Text files as UTF-8. A sequence that is malformed in the file's encoding stays malformed, so that
//! it makes a bad row of its own row and of no other.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Cursor, Read};
use std::path::Path;

use anyhow::{Result, ensure};
use encoding_rs::{Decoder, DecoderResult, Encoding, UTF_8};

use super::source::RowResult;

const CHUNK_BYTES: usize = 8 << 10;
/// No UTF-8 has this byte.
const MALFORMED: u8 = 0xff;
/// DOS ends a text file with it.
const CTRL_Z: u8 = 0x1a;
/// These are left where a file was padded, or not wholly written.
pub(super) const FILLERS: [u8; 2] = [0, CTRL_Z];

/// Reads as UTF-8, whatever the file's encoding.
pub struct TextFile {
    file: BufReader<Box<dyn Read + Send>>,
    /// `None` at the end of the file.
    decoder: Option<Decoder>,
    decoded: Cursor<Vec<u8>>,
    /// A Ctrl-Z follows `decoded`, and is text only if more does.
    holds_ctrl_z: bool,
    ends_in_filler: bool,
}

impl TextFile {
    /// A byte-order mark overrules `encoding`.
    pub(super) fn open(path: &Path, encoding: Option<&'static Encoding>) -> io::Result<Self> {
        Ok(Self::new(Box::new(File::open(path)?), encoding))
    }

    /// The same, for a file that is open.
    pub fn new(file: Box<dyn Read + Send>, encoding: Option<&'static Encoding>) -> Self {
        let decoder = Some(encoding.unwrap_or(UTF_8).new_decoder());
        let (file, decoded) = (BufReader::new(file), Cursor::default());
        Self { file, decoder, decoded, holds_ctrl_z: false, ends_in_filler: false }
    }
}

impl Read for TextFile {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.decoded.fill_buf()?.is_empty()
            && let Some(decoder) = &mut self.decoder
        {
            let (bytes, mut chunk) = (self.file.fill_buf()?, vec![0; CHUNK_BYTES]);
            let (result, read, written) =
                decoder.decode_to_utf8_without_replacement(bytes, &mut chunk, bytes.is_empty());
            chunk.truncate(written);
            match result {
                DecoderResult::Malformed(..) => chunk.push(MALFORMED),
                DecoderResult::InputEmpty if bytes.is_empty() => self.decoder = None,
                _ => {}
            }
            self.file.consume(read);
            if let Some(&last) = chunk.last() {
                if std::mem::replace(&mut self.holds_ctrl_z, last == CTRL_Z) {
                    chunk.insert(0, CTRL_Z);
                }
                chunk.pop_if(|it| *it == CTRL_Z);
            }
            self.ends_in_filler =
                chunk.last().map_or(self.ends_in_filler, |it| FILLERS.contains(it));
            self.decoded = Cursor::new(chunk);
        }
        if self.decoder.is_none() && self.ends_in_filler {
            return Err(io::Error::other(
                "it ends in NUL or Ctrl-Z bytes, so it is not text, or is cut short, or is UTF-16 \
                 with no byte-order mark and needs --encoding utf-16le; if they only pad it, remove them",
            ));
        }
        self.decoded.read(buffer)
    }
}

/// One `encoding` is given for all the files, and would garble one that is in UTF-8. Returns a note
/// if only a few of its lines may be.
pub(super) fn check_encoding(
    path: &Path,
    encoding: Option<&'static Encoding>,
) -> Result<Option<String>> {
    let Some(encoding) = encoding.filter(|it| *it != UTF_8 && it.is_ascii_compatible()) else {
        return Ok(None);
    };
    if Encoding::for_bom(BufReader::new(File::open(path)?).fill_buf()?).is_some() {
        return Ok(None);
    }
    // A file in another encoding has a valid character only by chance.
    let (mut valid, mut malformed) = (0_u64, 0);
    let (mut line, mut at_line_start, mut first_valid_line) = (0_u64, (0, 0), None);
    for byte in BufReader::new(TextFile::open(path, None)?.chain(&b"\n"[..])).bytes() {
        match byte? {
            MALFORMED => malformed += 1,
            b'\n' => {
                line += 1;
                if valid > at_line_start.0 && malformed == at_line_start.1 {
                    first_valid_line.get_or_insert(line);
                }
                at_line_start = (valid, malformed);
            }
            byte => valid += u64::from(byte.leading_ones() > 1),
        }
    }
    ensure!(
        valid == 0 || valid < malformed,
        "most of it is UTF-8, which --encoding would garble; import it without that, or if it is \
         {} after all, save it as UTF-8 first",
        encoding.name()
    );
    // Where a character takes two bytes, that chance is too high to mention.
    Ok(first_valid_line.filter(|_| encoding.is_single_byte()).map(|line| {
        format!("line {line} is read as {}, but may be UTF-8, which that garbles", encoding.name())
    }))
}

pub(super) fn utf8(bytes: &[u8]) -> RowResult<&str> {
    let advice = "it is not UTF-8, or whatever else --encoding or a byte-order mark says; name the \
                  file's encoding, as in --encoding windows-1252";
    str::from_utf8(bytes).map_err(|_| advice.into())
}

/// Files that were joined end to end have byte-order marks inside.
pub fn without_mark(bytes: &[u8]) -> &[u8] {
    bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes)
}
