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

pub(super) struct TextFile {
    file: BufReader<File>,
    /// `None` at the end of the file.
    decoder: Option<Decoder>,
    decoded: Cursor<Vec<u8>>,
}

impl TextFile {
    /// A byte-order mark overrules `encoding`.
    pub(super) fn open(path: &Path, encoding: Option<&'static Encoding>) -> io::Result<Self> {
        let decoder = Some(encoding.unwrap_or(UTF_8).new_decoder());
        Ok(Self { file: BufReader::new(File::open(path)?), decoder, decoded: Cursor::default() })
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
            self.decoded = Cursor::new(chunk);
        }
        self.decoded.read(buffer)
    }
}

/// One `encoding` is given for all the files, and would garble one that is in UTF-8.
pub(super) fn check_encoding(path: &Path, encoding: Option<&'static Encoding>) -> Result<()> {
    let Some(encoding) = encoding.filter(|it| *it != UTF_8 && it.is_ascii_compatible()) else {
        return Ok(());
    };
    if Encoding::for_bom(BufReader::new(File::open(path)?).fill_buf()?).is_some() {
        return Ok(());
    }
    // A file in another encoding has a valid character only by chance.
    let (mut valid, mut malformed) = (0_u64, 0);
    for byte in BufReader::new(TextFile::open(path, None)?).bytes() {
        match byte? {
            MALFORMED => malformed += 1,
            byte => valid += u64::from(byte.leading_ones() > 1),
        }
    }
    ensure!(
        valid <= malformed,
        "most of it is UTF-8, which --encoding would garble; import it without that, or if it is \
         {} after all, save it as UTF-8 first",
        encoding.name()
    );
    Ok(())
}

pub(super) fn utf8(bytes: &[u8]) -> RowResult<&str> {
    let advice = "it is not UTF-8, or whatever else --encoding or a byte-order mark says; name the \
                  file's encoding, as in --encoding windows-1252";
    str::from_utf8(bytes).map_err(|_| advice.into())
}

/// Files that were joined end to end have byte-order marks inside.
pub(super) fn without_mark(bytes: &[u8]) -> &[u8] {
    bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes)
}
