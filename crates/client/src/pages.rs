//! Searches, scans and histories, a page at a time. Every page is from the first one's position.

use meridian_model::api::{At, Call, PageToken, Reply};
use meridian_model::query::{Change, EntityState, Search};
use meridian_model::{Erasure, Key, Position, ScanCursor, erasure, limits};

use crate::calls::wrong_reply;
use crate::transact::require_outside_transaction;
use crate::{Client, Error};

/// One page of a search, a scan or a history.
#[derive(Clone, Debug, PartialEq)]
pub struct Page<T> {
    /// The snapshot that it is from, which is the same for every page of a query.
    pub position: Position,
    /// There may be fewer than the limit, even if more pages follow.
    pub items: Vec<T>,
    /// The token for [`Pages::resume`], in this client or another. `None` on the last page.
    pub next: Option<PageToken>,
    /// The hits of all pages, for a search that [asks for that](Search::count).
    pub count: Option<u64>,
    /// See [`Snapshot::redacted`](crate::Snapshot::redacted).
    pub redacted: bool,
}

/// A search, a scan or a history, fetched a page at a time. Nothing is sent until [`Pages::next`] or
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
    /// It is the same for every page, so only the first asks for it.
    count: Option<u64>,
    finished: bool,
    is_unchecked: bool,
}

#[derive(Clone, Debug)]
enum PagedQuery {
    Search(Search),
    Scan { prefix: Key, marks: bool },
    History(Key),
}

impl Client {
    /// Finds the keys of the entities that meet all of the given conditions and have all of the words.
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
            Reply::Search { position, entities, next_page, count, .. } => {
                Some(Page { position, items: entities, next: next_page, count, redacted: false })
            }
            _ => None,
        })
    }

    /// The same, but each hit comes with the [attributes](Search::attributes) that the search names.
    ///
    /// ```no_run
    /// # use meridian_client::{Client, Error, model::query::{Filter, Search, Sort}};
    /// # async fn example(client: Client) -> Result<(), Error> {
    /// let overdue = Search {
    ///     filters: vec![("eta".into(), Filter::LessThan(1_800_000_000.into()))],
    ///     sort: Some(Sort::ascending("eta")),
    ///     attributes: vec!["eta".into()],
    ///     ..Search::default()
    /// };
    /// for (key, entity) in client.search_with_values(overdue).all().await? {
    ///     println!("{key} was due at {:?}", entity.value("eta"));
    /// }
    /// # Ok(())
    /// # }
    /// ```
    pub fn search_with_values(&self, search: Search) -> Pages<(Key, EntityState)> {
        Pages::new(self, PagedQuery::Search(search), |reply| match reply {
            Reply::Search { position, entities, next_page, values, count } => {
                let bare = entities.into_iter().map(|key| (key, EntityState::default()));
                let items = values.unwrap_or_else(|| bare.collect());
                Some(Page { position, items, next: next_page, count, redacted: false })
            }
            _ => None,
        })
    }

    /// Lists the entities whose keys start with `prefix`, in key order. One that is larger than a
    /// page comes in parts, as the last item of a page and the first of the next.
    pub fn scan(&self, prefix: impl Into<Key>) -> Pages<(Key, EntityState)> {
        self.scan_pages(prefix.into(), false)
    }

    /// The same, but it also lists the removed attributes that have a
    /// [mark](meridian_model::query::Cell::mark), and entities that have only those.
    pub fn scan_with_marks(&self, prefix: impl Into<Key>) -> Pages<(Key, EntityState)> {
        self.scan_pages(prefix.into(), true)
    }

    fn scan_pages(&self, prefix: Key, marks: bool) -> Pages<(Key, EntityState)> {
        Pages::new(self, PagedQuery::Scan { prefix, marks }, |reply| {
            let Reply::Scan { position, entities, .. } = reply else { return None };
            Some(Page { position, items: entities, next: None, count: None, redacted: false })
        })
    }

    /// Lists the last [erasure](Client::erase) of each entity whose key starts with `prefix`.
    pub fn erasures(&self, prefix: impl Into<Key>) -> Pages<Erasure> {
        let query =
            PagedQuery::Scan { prefix: erasure::ledger_prefix(&prefix.into()), marks: false };
        Pages::new(self, query, |reply| {
            let Reply::Scan { position, entities, .. } = reply else { return None };
            let items = entities.iter().filter_map(|(key, state)| Erasure::from_ledger(key, state));
            Some(Page {
                position,
                items: items.collect(),
                next: None,
                count: None,
                redacted: false,
            })
        })
    }

    /// Lists an entity's writes, oldest first, each with its position, time and origin. If the entity
    /// has been erased, the first is its last [erasure](meridian_model::Write::is_erasure).
    pub fn history(&self, entity: impl Into<Key>) -> Pages<Change> {
        Pages::new(self, PagedQuery::History(entity.into()), |reply| match reply {
            Reply::History { position, changes, next_page } => Some(Page {
                position,
                items: changes,
                next: next_page,
                count: None,
                redacted: false,
            }),
            _ => None,
        })
    }
}

impl<T> Pages<T> {
    fn new(client: &Client, query: PagedQuery, unpack: fn(Reply) -> Option<Page<T>>) -> Self {
        let (client, at, limit) = (client.clone(), At::Recent, limits::DEFAULT_PAGE);
        Self {
            client,
            query,
            unpack,
            at,
            limit,
            page: None,
            count: None,
            finished: false,
            is_unchecked: false,
        }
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

    /// Allows a search or a scan inside a [transaction](Client::transact), where it is otherwise invalid.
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
        if !matches!(self.query, PagedQuery::History(_)) && !self.is_unchecked {
            require_outside_transaction()?;
        }
        let (limit, page, at) = (self.limit, self.page.clone(), self.at);
        let mut bookmark = self.client.bookmark();
        let (call, scan) = match self.query.clone() {
            PagedQuery::Search(mut search) => {
                search.count &= self.count.is_none();
                (Call::Search { search, limit, page, at }, None)
            }
            PagedQuery::Scan { prefix, marks } => {
                let (call, question) =
                    ScanCursor::call(prefix, marks, limit, page, at, &mut bookmark)?;
                (call, Some(question))
            }
            PagedQuery::History(entity) => (Call::History { entity, limit, page, at }, None),
        };
        let mut prepared = self.client.prepare(call).with_bookmark(bookmark);
        let response = self.client.send(&mut prepared).await?;
        let next_of_scan = ScanCursor::token_after(scan, &response);
        let mut page = (self.unpack)(response.reply).ok_or_else(wrong_reply)?;
        page.next = page.next.or(next_of_scan);
        (self.page, self.finished) = (page.next.clone(), page.next.is_none());
        self.count = self.count.or(page.count);
        Ok(Some(Page { count: self.count, redacted: response.redacted, ..page }))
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
