//! Gathers the answers to many writes that came in one call.
//!
//! Behind the front door each is an ordinary write, with its own id, limits, rights and admission.

use std::sync::Mutex;

use meridian_model::Bookmark;
use meridian_model::api::{CallResponse, Code, Error, Reply, WriteResult};

use super::service::{CallResult, Responder};

/// Every unanswered write holds this. The call is answered when the last lets go.
pub(crate) struct MultiWrite {
    responder: Option<Responder>,
    /// The request's bookmark. It is given back if no write succeeds.
    sent: Bookmark,
    gathered: Mutex<MultiWriteResults>,
}

#[derive(Default)]
struct MultiWriteResults {
    results: Vec<Option<WriteResult>>,
    /// Covers those that succeeded.
    bookmark: Option<Bookmark>,
}

impl MultiWrite {
    pub(crate) fn new(count: usize, sent: Bookmark, responder: Responder) -> Self {
        let gathered = MultiWriteResults { results: vec![None; count], bookmark: None };
        Self { responder: Some(responder), sent, gathered: gathered.into() }
    }

    pub(crate) fn responder(&self) -> &Responder {
        self.responder.as_ref().expect("it is kept until the end")
    }

    pub(crate) fn answer(&self, index: usize, answer: CallResult) {
        let gathered = &mut *self.gathered.lock().expect("nothing panics while it gathers");
        gathered.results[index] = match answer {
            Ok(CallResponse { reply: Reply::Write { position }, bookmark }) => {
                gathered.bookmark.get_or_insert_with(|| bookmark.clone()).join(&bookmark);
                Some(Ok(position))
            }
            Ok(_) => None,
            Err(error) => Some(Err(error)),
        };
    }
}

impl Drop for MultiWrite {
    fn drop(&mut self) {
        let (Some(responder), Ok(gathered)) = (self.responder.take(), self.gathered.get_mut())
        else {
            return;
        };
        let MultiWriteResults { results, bookmark } = std::mem::take(gathered);
        let lost = || Err(Error::new(Code::Unknown, "the gateway gave the wrong kind of reply"));
        let results = Vec::from_iter(results.into_iter().map(|it| it.unwrap_or_else(lost)));
        let is_refused = |it: &WriteResult| it.as_ref().is_err_and(|error| error.code.is_refusal());
        // As a refusal of the whole call, clients and proxies know what to do with it.
        responder.send(match &results[..] {
            [Err(first), ..] if results.iter().all(is_refused) => Err(first.clone()),
            _ => {
                let bookmark = bookmark.unwrap_or_else(|| self.sent.clone());
                Ok(CallResponse { reply: Reply::Writes(results), bookmark })
            }
        });
    }
}
