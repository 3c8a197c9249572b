//! An attempt's searches, whose whole results go to the certifier with its transaction.

use meridian_model::api::{self, At, Call, Reply};
use meridian_model::{Key, Name, Position, SearchRead, Value, limits};

use super::Attempt;
use crate::Error;
use crate::calls::wrong_reply;

impl Attempt {
    /// The keys of all the entities whose `attribute` equals `value`, in order, as this run's writes so
    /// far leave them. It is a conflict if another transaction adds an entity to that result, or takes
    /// one out. No other write is, even to a hit.
    ///
    /// # Errors
    ///
    /// It is invalid unless the attribute is both `indexed` and `transactional`; if there are over 1,000
    /// hits; and in [`transact_pipelined`](crate::Client::transact_pipelined).
    pub async fn search(
        &mut self,
        attribute: impl Into<Name>,
        value: impl Into<Value>,
    ) -> Result<Vec<Key>, Error> {
        if !self.may_search {
            let why =
                "a pipelined transaction cannot search, since the index has no pending values";
            return Err(self.fail(api::Error::invalid(why)));
        }
        let wanted = SearchRead::new(attribute.into(), value.into(), Position::ZERO, Vec::new());
        self.take_pending().await?;
        let made = self.transaction.searches.iter().find(|it| it.search() == wanted.search());
        let search = match made.cloned() {
            Some(search) => search,
            None => {
                let search = self.fetch_hits(&wanted, At::Recent).await?;
                self.transaction.searches.push(search.clone());
                search
            }
        };
        self.with_own_writes(|own| own.hits(&search)).await
    }

    /// Makes the search on the snapshot, which `first` chooses if there is none yet.
    pub(super) async fn fetch_hits(
        &mut self,
        wanted: &SearchRead,
        first: At,
    ) -> Result<SearchRead, Error> {
        let (most, mut hits, mut page) = (limits::TRANSACTION_HITS, Vec::new(), None);
        loop {
            let at = self.snapshot.map_or(first, At::Exactly);
            let call = Call::Search { search: wanted.search(), limit: most as u32 + 1, page, at };
            let Reply::Search { position, entities, next_page, .. } = self.query(call).await?
            else {
                return Err(wrong_reply());
            };
            hits.extend(entities);
            (self.snapshot, page) = (Some(position), next_page);
            if hits.len() > most {
                let why = format!("a transaction's search may have at most {most} hits");
                return Err(self.fail(api::Error::invalid(why)));
            } else if page.is_none() {
                hits.sort_unstable();
                return Ok(SearchRead { position, hits, ..wanted.clone() });
            }
        }
    }
}
