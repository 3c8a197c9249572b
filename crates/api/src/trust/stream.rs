//! A connection, with or without TLS.

use std::io::{self, IoSlice};
use std::os::fd::AsFd;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, BufReader, ReadBuf};
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;

use super::NonblockingStream;

/// A TCP connection, with or without TLS. What is written may wait in a buffer until the stream is flushed.
#[derive(Debug)]
pub struct MaybeTlsStream {
    kind: StreamKind,
    delays_acks: bool,
}

#[derive(Debug)]
enum StreamKind {
    Plain(TcpStream),
    Tls(Box<TlsConnection>),
}

#[derive(Debug)]
struct TlsConnection {
    stream: TlsStream<BufferedSocket>,
    /// Set once the authority that signed the other end's certificate may have been retired.
    is_distrusted: Option<Arc<AtomicBool>>,
}

/// The TCP connection under TLS.
#[derive(Debug)]
pub(crate) struct BufferedSocket(BufReader<TcpStream>);

impl BufferedSocket {
    /// A read that is larger than the buffer bypasses it.
    pub(crate) fn new(socket: TcpStream, buffer_bytes: usize) -> Self {
        Self(BufReader::with_capacity(buffer_bytes, socket))
    }
}

impl From<TcpStream> for MaybeTlsStream {
    fn from(socket: TcpStream) -> Self {
        Self { kind: StreamKind::Plain(socket), delays_acks: false }
    }
}

impl MaybeTlsStream {
    pub(crate) fn tls(
        stream: impl Into<TlsStream<BufferedSocket>>,
        is_distrusted: Option<Arc<AtomicBool>>,
    ) -> Self {
        let tls = Box::new(TlsConnection { stream: stream.into(), is_distrusted });
        Self { kind: StreamKind::Tls(tls), delays_acks: false }
    }

    /// From now on its socket wakes the caller's runtime, and not the one that it was made in.
    pub fn move_here(&mut self) -> io::Result<()> {
        let socket = self.socket();
        *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
        Ok(())
    }

    /// Takes a client's connection out of its runtime. Such a connection buffers nothing below TLS.
    pub fn into_nonblocking(self) -> io::Result<NonblockingStream> {
        let (socket, tls) = match self.kind {
            StreamKind::Plain(socket) => (socket, None),
            StreamKind::Tls(tls) => match *tls {
                TlsConnection { stream: TlsStream::Server(stream), is_distrusted: None } => {
                    let (socket, connection) = stream.into_inner();
                    (socket.0.into_inner(), Some(connection.into()))
                }
                _ => return Err(io::Error::other("the connection is not from a client")),
            },
        };
        Ok(NonblockingStream::new(socket.into_std()?, tls))
    }

    /// Delays TCP acks, for a connection that may carry data one way for a time. The kernel would ack
    /// every message with a packet of its own, and those cost as much as the messages.
    pub fn delay_acks(&mut self) {
        self.delays_acks = true;
    }

    /// Lets the ack of what comes next wait for a packet to ride on. Call it after sending a request.
    pub fn delay_next_ack(&mut self) {
        #[cfg(target_os = "linux")]
        let _ = self.socket().set_quickack(false);
    }

    /// The kernel keeps resetting `TCP_QUICKACK`, so it is cleared after every read.
    fn after_reading(&mut self) {
        if self.delays_acks {
            self.delay_next_ack();
        }
    }

    fn socket(&mut self) -> &mut TcpStream {
        match &mut self.kind {
            StreamKind::Plain(socket) => socket,
            StreamKind::Tls(tls) => tls.stream.get_mut().0.0.get_mut(),
        }
    }
}

impl TlsConnection {
    fn trusted(&mut self) -> io::Result<Pin<&mut TlsStream<BufferedSocket>>> {
        if self.is_distrusted.as_ref().is_some_and(|flag| flag.load(Ordering::Relaxed)) {
            return Err(io::Error::other("an authority has been retired since it was opened"));
        }
        Ok(Pin::new(&mut self.stream))
    }
}

macro_rules! either {
    ($stream:ident.$method:ident($($argument:expr),*)) => {
        match &mut $stream.get_mut().kind {
            StreamKind::Plain(socket) => Pin::new(socket).$method($($argument),*),
            StreamKind::Tls(tls) => tls.trusted()?.$method($($argument),*),
        }
    };
}

type Polled<T> = Poll<io::Result<T>>;

impl AsyncRead for MaybeTlsStream {
    #[inline]
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Polled<()> {
        let stream = self.as_mut();
        match either!(stream.poll_read(context, buffer)) {
            Poll::Ready(Ok(())) => {
                self.after_reading();
                Ok(()).into()
            }
            // Every protocol above marks the ends of its own messages, so truncation is noticed there.
            Poll::Ready(Err(error)) if error.kind() == io::ErrorKind::UnexpectedEof => {
                Ok(()).into()
            }
            polled => polled,
        }
    }
}

impl AsyncWrite for MaybeTlsStream {
    #[inline]
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Polled<usize> {
        either!(self.poll_write(context, bytes))
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Polled<usize> {
        either!(self.poll_write_vectored(context, slices))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    #[inline]
    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Polled<()> {
        either!(self.poll_flush(context))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Polled<()> {
        either!(self.poll_shutdown(context))
    }
}

impl AsyncRead for BufferedSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Polled<()> {
        Pin::new(&mut self.0).poll_read(context, buffer)
    }
}

impl AsyncWrite for BufferedSocket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Polled<usize> {
        Pin::new(&mut self.0).poll_write(context, bytes)
    }

    /// Nearly every write is one record, and `send` is spared the file layer that `writev` goes through.
    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Polled<usize> {
        match slices {
            [record] => self.poll_write(context, record),
            _ => Pin::new(&mut self.0).poll_write_vectored(context, slices),
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Polled<()> {
        Pin::new(&mut self.0).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Polled<()> {
        Pin::new(&mut self.0).poll_shutdown(context)
    }
}
