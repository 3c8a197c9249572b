//! Searches and histories, a page at a time. Every page is from the first one's position.

use meridian_model::api::{At, Call, PageToken, Reply};
use meridian_model::query::Search;
use meridian_model::{Key, Position, Write, limits};

use crate::calls::wrong_reply;
use crate::{Client, Error};

#[derive(Clone, Debug, PartialEq)]
pub struct Page<T> {
    pub position: Position,
    pub items: Vec<T>,
    /// For [`Pages::resume`], in this client or another. `None` on the last page.
    pub next: Option<PageToken>,
}

/// A query that has yet to be sent.
#[derive(Debug)]
#[must_use]
pub struct Pages<T> {
    client: Client,
    subject: Subject,
    unpack: fn(Reply) -> Option<Page<T>>,
    at: At,
    limit: u32,
    page: Option<PageToken>,
    finished: bool,
}

#[derive(Clone, Debug)]
enum Subject {
    Search(Search),
    History(Key),
}

impl Client {
    /// The keys of the entities that match.
    pub fn search(&self, search: Search) -> Pages<Key> {
        Pages::new(self, Subject::Search(search), |reply| match reply {
            Reply::Search { position, entities, next_page } => {
                Some(Page { position, items: entities, next: next_page })
            }
            _ => None,
        })
    }

    /// An entity's writes, oldest first.
    pub fn history(&self, entity: impl Into<Key>) -> Pages<(Position, Write)> {
        Pages::new(self, Subject::History(entity.into()), |reply| match reply {
            Reply::History { position, changes, next_page } => {
                Some(Page { position, items: changes, next: next_page })
            }
            _ => None,
        })
    }
}

impl<T> Pages<T> {
    fn new(client: &Client, subject: Subject, unpack: fn(Reply) -> Option<Page<T>>) -> Self {
        let (client, at, limit) = (client.clone(), At::Recent, limits::DEFAULT_PAGE);
        Self { client, subject, unpack, at, limit, page: None, finished: false }
    }

    pub fn at(self, at: At) -> Self {
        Self { at, ..self }
    }

    /// The most items in a page.
    pub fn limit(self, limit: u32) -> Self {
        Self { limit, ..self }
    }

    /// Goes on from an earlier page of the same query.
    pub fn resume(self, page: PageToken) -> Self {
        Self { page: Some(page), ..self }
    }

    /// `None` after the last page. After an error it can be called again, and skips nothing.
    pub async fn next(&mut self) -> Result<Option<Page<T>>, Error> {
        if self.finished {
            return Ok(None);
        }
        let (limit, page, at) = (self.limit, self.page.clone(), self.at);
        let call = match self.subject.clone() {
            Subject::Search(search) => Call::Search { search, limit, page, at },
            Subject::History(entity) => Call::History { entity, limit, page, at },
        };
        let page = (self.unpack)(self.client.call(call).await?.reply).ok_or_else(wrong_reply)?;
        (self.page, self.finished) = (page.next.clone(), page.next.is_none());
        Ok(Some(page))
    }

    /// Every remaining item, in memory at once.
    pub async fn all(mut self) -> Result<Vec<T>, Error> {
        let mut items = Vec::new();
        while let Some(page) = self.next().await? {
            items.extend(page.items);
        }
        Ok(items)
    }
}
