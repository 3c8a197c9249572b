//! `meridian read`, `search` and `history`.

use meridian_client::{Client, Error, Page, Pages};
use meridian_model::api::{At, Call, CallResponse, PageToken, Reply};
use meridian_model::{Date, Key, Name, Position, Selection, limits, query};

use super::ConnectionArgs;
use super::syntax::{self, SearchTermArg};
use crate::attributes::listed_name;

/// A command has no bookmark from the one before it. So that people see what they have just
/// written, it asks for the latest snapshot unless it is told otherwise.
#[derive(clap::Args)]
#[group(multiple = false)]
#[command(about = None, long_about = None, next_help_heading = "Snapshot")]
struct SnapshotArgs {
    /// Exactly this position
    #[arg(long, value_name = "POSITION")]
    at: Option<u64>,
    /// The last position at or before this time, such as 2027-01-05T14:30:00Z
    #[arg(long, value_name = "TIME")]
    at_time: Option<Date>,
    /// This position or a later one
    #[arg(long, value_name = "POSITION")]
    at_least: Option<u64>,
    /// Include everything globally acked so far [default, unless there is a --bookmark]
    #[arg(long)]
    latest: bool,
    /// Whatever the region has; works when it is cut off
    #[arg(long)]
    recent: bool,
}

impl SnapshotArgs {
    fn choice(&self, connection: &ConnectionArgs) -> At {
        match (self.at, self.at_time, self.at_least) {
            (Some(position), ..) => At::Exactly(Position(position)),
            (_, Some(time), _) => At::Time(time),
            (.., Some(position)) => At::AtLeast(Position(position)),
            _ if self.recent || (connection.bookmark.is_some() && !self.latest) => At::Recent,
            _ => At::Latest,
        }
    }
}

#[derive(clap::Args)]
struct PagingArgs {
    /// The most results in a page
    #[arg(long, default_value_t = limits::DEFAULT_PAGE)]
    limit: u32,
    /// Continue from an earlier page
    #[arg(long, value_name = "TOKEN")]
    page: Option<String>,
    /// Fetch every page
    #[arg(long)]
    all: bool,
}

impl PagingArgs {
    /// The pages that were asked for, as one.
    async fn fetch<T>(self, pages: Pages<T>) -> Result<Page<T>, Error> {
        let mut pages =
            self.page.map(PageToken).into_iter().fold(pages.limit(self.limit), Pages::resume);
        let mut items = Vec::new();
        loop {
            let page = pages.next().await?.expect("the page before said that there was more");
            items.extend(page.items);
            if !self.all || page.next.is_none() {
                return Ok(Page { items, ..page });
            }
        }
    }
}

/// With the bookmark of the call that `client` has just made.
pub(super) fn response(client: &Client, reply: Reply) -> CallResponse {
    let bookmark = client.bookmark().expect("every answer has a bookmark");
    CallResponse { reply, bookmark, stamp: client.last_stamp() }
}

#[derive(clap::Args)]
#[command(after_help = "Example:\n  meridian read slot/7 slot/8 -a holder")]
pub(crate) struct ReadArgs {
    /// Keys, such as shipment/1
    #[arg(required = true)]
    entities: Vec<Key>,
    /// Only these attributes
    #[arg(short, long, value_delimiter = ',', value_parser = listed_name, alias = "attribute")]
    attributes: Vec<Name>,
    #[command(flatten)]
    snapshot: SnapshotArgs,
    #[command(flatten)]
    pub(super) connection: ConnectionArgs,
}

impl ReadArgs {
    pub(super) fn call(self) -> Call {
        let all = self.attributes.is_empty();
        let selection = if all { Selection::All } else { Selection::Only(self.attributes) };
        let entities = self.entities.into_iter().map(|key| (key, selection.clone())).collect();
        Call::Read { entities, at: self.snapshot.choice(&self.connection) }
    }
}

#[derive(clap::Args)]
#[command(after_help = "Example:\n  meridian search status=loaded frozen fish")]
pub(crate) struct SearchArgs {
    /// Exact values of indexed attributes, and words of text attributes; all must match
    #[arg(required = true, value_name = "ATTRIBUTE=VALUE|WORD", value_parser = syntax::term)]
    terms: Vec<SearchTermArg>,
    #[command(flatten)]
    paging: PagingArgs,
    #[command(flatten)]
    snapshot: SnapshotArgs,
    #[command(flatten)]
    pub(super) connection: ConnectionArgs,
}

impl SearchArgs {
    pub(super) async fn run(self, client: &Client) -> Result<CallResponse, Error> {
        let (mut equals, mut words) = (Vec::new(), Vec::new());
        for term in self.terms {
            match term {
                SearchTermArg::Equals(name, value) => equals.push((name, value)),
                SearchTermArg::Words(text) => words.push(text),
            }
        }
        let pages =
            client.search(query::Search { equals, text: words.join(" "), ..Default::default() });
        let pages = pages.at(self.snapshot.choice(&self.connection));
        let Page { position, items, next } = self.paging.fetch(pages).await?;
        Ok(response(client, Reply::Search { position, entities: items, next_page: next }))
    }
}

#[derive(clap::Args)]
pub(crate) struct HistoryArgs {
    /// The entity's key, such as shipment/1
    entity: Key,
    #[command(flatten)]
    paging: PagingArgs,
    #[command(flatten)]
    snapshot: SnapshotArgs,
    #[command(flatten)]
    pub(super) connection: ConnectionArgs,
}

impl HistoryArgs {
    pub(super) async fn run(self, client: &Client) -> Result<CallResponse, Error> {
        let pages = client.history(self.entity).at(self.snapshot.choice(&self.connection));
        let Page { position, items, next } = self.paging.fetch(pages).await?;
        Ok(response(client, Reply::History { position, changes: items, next_page: next }))
    }
}
