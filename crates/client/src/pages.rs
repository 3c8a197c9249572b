//! Searches and histories, a page at a time. Every page is from the first one's position.

use meridian_model::api::{At, Call, PageToken, Reply};
use meridian_model::query::{Change, Search};
use meridian_model::{Key, Position, limits};

use crate::calls::wrong_reply;
use crate::transact::require_outside_transaction;
use crate::{Client, Error};

/// One page of a search or a history.
#[derive(Clone, Debug, PartialEq)]
pub struct Page<T> {
    /// The snapshot that it is from, which is the same for every page of a query.
    pub position: Position,
    /// There may be fewer than the limit, even if more pages follow.
    pub items: Vec<T>,
    /// The token for [`Pages::resume`], in this client or another. `None` on the last page.
    pub next: Option<PageToken>,
}

/// A search or a history, fetched a page at a time. Nothing is sent until [`Pages::next`] or
/// [`Pages::all`] is called.
#[derive(Debug)]
#[must_use]
pub struct Pages<T> {
    client: Client,
    query: PagedQuery,
    unpack: fn(Reply) -> Option<Page<T>>,
    at: At,
    limit: u32,
    page: Option<PageToken>,
    finished: bool,
    is_unchecked: bool,
}

#[derive(Clone, Debug)]
enum PagedQuery {
    Search(Search),
    History(Key),
}

impl Client {
    /// Finds the keys of the entities that have all of the given values and words.
    ///
    /// ```no_run
    /// # use meridian_client::{Client, Error, model::query::Search};
    /// # async fn example(client: Client) -> Result<(), Error> {
    /// let equals = vec![("status".into(), "loaded".into())];
    /// let mut pages = client.search(Search { equals, text: "fish".into(), ..Search::default() });
    /// while let Some(page) = pages.next().await? {
    ///     println!("{:?}", page.items);
    /// }
    /// # Ok(())
    /// # }
    /// ```
    pub fn search(&self, search: Search) -> Pages<Key> {
        Pages::new(self, PagedQuery::Search(search), |reply| match reply {
            Reply::Search { position, entities, next_page } => {
                Some(Page { position, items: entities, next: next_page })
            }
            _ => None,
        })
    }

    /// Lists an entity's writes, oldest first, each with its position, time and origin.
    pub fn history(&self, entity: impl Into<Key>) -> Pages<Change> {
        Pages::new(self, PagedQuery::History(entity.into()), |reply| match reply {
            Reply::History { position, changes, next_page } => {
                Some(Page { position, items: changes, next: next_page })
            }
            _ => None,
        })
    }
}

impl<T> Pages<T> {
    fn new(client: &Client, query: PagedQuery, unpack: fn(Reply) -> Option<Page<T>>) -> Self {
        let (client, at, limit) = (client.clone(), At::Recent, limits::DEFAULT_PAGE);
        Self { client, query, unpack, at, limit, page: None, finished: false, is_unchecked: false }
    }

    /// Chooses the snapshot. The default is a recent one that includes this client's own writes.
    pub fn at(self, at: At) -> Self {
        Self { at, ..self }
    }

    /// Sets the most items in a page. The default is 100, and the most is 10,000.
    pub fn limit(self, limit: u32) -> Self {
        Self { limit, ..self }
    }

    /// Continues from the [`Page::next`] of an earlier page of the same query.
    pub fn resume(self, page: PageToken) -> Self {
        Self { page: Some(page), ..self }
    }

    /// Allows a search inside a [transaction](Client::transact), where it is otherwise invalid.
    /// Nothing checks at the commit that it would still find the same entities.
    pub fn unchecked(self) -> Self {
        Self { is_unchecked: true, ..self }
    }

    /// Fetches the next page, or returns `None` after the last. After an error it can be called
    /// again, and skips nothing.
    pub async fn next(&mut self) -> Result<Option<Page<T>>, Error> {
        if self.finished {
            return Ok(None);
        }
        if matches!(self.query, PagedQuery::Search(_)) && !self.is_unchecked {
            require_outside_transaction()?;
        }
        let (limit, page, at) = (self.limit, self.page.clone(), self.at);
        let call = match self.query.clone() {
            PagedQuery::Search(search) => Call::Search { search, limit, page, at },
            PagedQuery::History(entity) => Call::History { entity, limit, page, at },
        };
        let page = (self.unpack)(self.client.call(call).await?.reply).ok_or_else(wrong_reply)?;
        (self.page, self.finished) = (page.next.clone(), page.next.is_none());
        Ok(Some(page))
    }

    /// Fetches every remaining item into memory.
    pub async fn all(mut self) -> Result<Vec<T>, Error> {
        let mut items = Vec::new();
        while let Some(page) = self.next().await? {
            items.extend(page.items);
        }
        Ok(items)
    }
}
