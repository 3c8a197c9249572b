//! A connection, with or without TLS, that no runtime watches.

use std::io::ErrorKind::{UnexpectedEof, WouldBlock};
use std::io::{self, IoSlice, Read, Write};
use std::net::TcpStream;
use std::sync::Arc;

use rustls::Connection;

/// A connection whose owner polls its socket, edge-triggered, and [says](Self::on_readable) when input
/// has come. What is written may wait in a buffer until the stream is flushed.
pub struct NonblockingStream {
    socket: Socket,
    tls: Option<Box<Connection>>,
}

/// Remembers when it has run out of input, which spares a system call for each read.
struct Socket {
    tcp: Arc<TcpStream>,
    is_drained: bool,
    /// The other end has closed, which is found only by reading past the last of its input.
    is_ending: bool,
}

impl NonblockingStream {
    pub(super) fn new(tcp: TcpStream, tls: Option<Connection>) -> Self {
        let socket = Socket { tcp: tcp.into(), is_drained: false, is_ending: false };
        Self { socket, tls: tls.map(Box::new) }
    }

    pub fn socket(&self) -> &Arc<TcpStream> {
        &self.socket.tcp
    }

    /// Lets the ack of the next request wait for an answer to ride on. Call it after sending one: the
    /// kernel gives up delaying acks whenever an answer has been slow, as every write's is.
    pub fn delay_next_ack(&self) {
        #[cfg(target_os = "linux")]
        let _ = std::os::linux::net::TcpStreamExt::set_quickack(&*self.socket.tcp, false);
    }

    /// Input has come, or the end of it if `is_ending`.
    pub fn on_readable(&mut self, is_ending: bool) {
        self.socket.is_drained = false;
        self.socket.is_ending |= is_ending;
    }

    /// False if a read is sure to find nothing until more input comes.
    pub fn may_have_input(&self) -> bool {
        !self.socket.is_drained || self.tls.as_ref().is_some_and(|tls| !tls.wants_read())
    }
}

impl Read for NonblockingStream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Some(tls) = &mut self.tls else { return self.socket.read(buffer) };
        // Records may hold no data, so this reads no more of the socket than a plain stream would.
        let mut received = 0;
        while tls.wants_read() && !self.socket.is_drained && received < buffer.len() {
            match tls.read_tls(&mut self.socket) {
                Ok(0) => break,
                Ok(bytes) => received += bytes,
                Err(error) if error.kind() == WouldBlock => break,
                Err(error) => return Err(error),
            }
            tls.process_new_packets().map_err(io::Error::other)?;
        }
        match tls.reader().read(buffer) {
            // Every protocol above marks the ends of its own messages, so truncation is noticed there.
            Err(error) if error.kind() == UnexpectedEof => Ok(0),
            read => read,
        }
    }
}

impl Write for NonblockingStream {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.flush()?;
        match &mut self.tls {
            Some(tls) => tls.writer().write(bytes),
            None => self.socket.write(bytes),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        while let Some(tls) = self.tls.as_mut().filter(|tls| tls.wants_write()) {
            tls.write_tls(&mut self.socket)?;
        }
        Ok(())
    }
}

impl Read for Socket {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let read = (&*self.tcp).read(buffer);
        self.is_drained = match &read {
            Ok(bytes) => (1..buffer.len()).contains(bytes) && !self.is_ending,
            Err(error) => error.kind() == WouldBlock,
        };
        read
    }
}

impl Write for Socket {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        (&*self.tcp).write(bytes)
    }

    /// Nearly every write is one record, and `send` is spared the file layer that `writev` goes through.
    fn write_vectored(&mut self, slices: &[IoSlice<'_>]) -> io::Result<usize> {
        match slices {
            [record] => self.write(record),
            _ => (&*self.tcp).write_vectored(slices),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
