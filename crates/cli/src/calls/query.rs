//! `meridian read`, `search`, `scan` and `history`.

use meridian_client::{Client, Error, Page, Pages};
use meridian_model::api::{At, Call, CallResponse, PageToken, Reply};
use meridian_model::query::{EntityState, Filter, Search, Sort};
use meridian_model::{
    Date, Key, Name, Position, ScanCursor, ScanQuestion, Selection, Value, limits,
};

use super::ConnectionArgs;
use super::syntax::{self, SearchTermArg};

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
    CallResponse { reply, bookmark, stamp: client.last_stamp(), redacted: false }
}

#[derive(clap::Args)]
#[command(after_help = "Example:\n  meridian read slot/7 slot/8 -a holder")]
pub(crate) struct ReadArgs {
    /// Keys, such as shipment/1
    #[arg(required = true, value_parser = syntax::key)]
    entities: Vec<Key>,
    /// Only these attributes
    #[arg(short, long, value_delimiter = ',', value_parser = syntax::attribute, alias = "attribute")]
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
#[command(after_help = "Examples:\n  meridian search status=loaded frozen fish\n  \
    meridian search status=held status=late 'eta<1800000000' --sort eta -a eta --count --limit 10")]
pub(crate) struct SearchArgs {
    /// Values of indexed attributes, bounds (< <= > >=) of ordered ones, and words of text ones.
    /// All must match, but an attribute that is given several values may have any of them.
    /// A value is read as JSON if it can be, and otherwise as a string
    #[arg(required_unless_present = "sort", value_name = "ATTRIBUTE=VALUE|WORD")]
    #[arg(value_parser = syntax::term)]
    terms: Vec<SearchTermArg>,
    /// Sort by this ordered attribute; hits that lack it come last
    #[arg(long, value_name = "ATTRIBUTE", value_parser = syntax::attribute)]
    sort: Option<Name>,
    /// Put the greatest first
    #[arg(long, requires = "sort")]
    descending: bool,
    /// Show these attributes of each hit
    #[arg(short, long, value_delimiter = ',', value_parser = syntax::attribute, alias = "attribute")]
    attributes: Vec<Name>,
    /// Count the hits of all pages; with --limit 0, do only that
    #[arg(long)]
    count: bool,
    #[command(flatten)]
    paging: PagingArgs,
    #[command(flatten)]
    snapshot: SnapshotArgs,
    #[command(flatten)]
    pub(super) connection: ConnectionArgs,
}

impl SearchArgs {
    pub(super) async fn run(self, client: &Client) -> Result<CallResponse, Error> {
        let Self { terms, sort, descending, attributes, count, paging, snapshot, connection } =
            self;
        let (sort, has_values) =
            (sort.map(|attribute| Sort { attribute, descending }), !attributes.is_empty());
        let (mut search, mut words) =
            (Search { sort, attributes, count, ..Search::default() }, Vec::new());
        for term in terms {
            match term {
                SearchTermArg::Equals(name, value) => add_choice(&mut search, name, value),
                SearchTermArg::Bound(name, filter) => search.filters.push((name, filter)),
                SearchTermArg::Words(text) => words.push(text),
            }
        }
        let pages = client.search_with_values(Search { text: words.join(" "), ..search });
        let Page { position, items, next, count, .. } =
            paging.fetch(pages.at(snapshot.choice(&connection))).await?;
        let entities = items.iter().map(|(key, _)| key.clone()).collect();
        let values = has_values.then_some(items);
        Ok(response(client, Reply::Search { position, entities, next_page: next, values, count }))
    }
}

/// An attribute that is given several values may have any of them.
fn add_choice(Search { equals, filters, .. }: &mut Search, name: Name, value: Value) {
    if let Some(nth) = equals.iter().position(|(its, _)| *its == name) {
        return filters.push((name, Filter::AnyOf(vec![equals.remove(nth).1, value])));
    }
    for (_, filter) in filters.iter_mut().filter(|(its, _)| *its == name) {
        if let Filter::AnyOf(values) = filter {
            return values.push(value);
        }
    }
    equals.push((name, value));
}

#[derive(clap::Args)]
#[command(after_help = "Example:\n  meridian scan shipment/ --limit 20")]
pub(crate) struct ScanArgs {
    /// How their keys start [default: every entity]
    #[arg(value_parser = syntax::key)]
    prefix: Option<Key>,
    /// Also list the removed attributes that have a mark
    #[arg(long)]
    marks: bool,
    #[command(flatten)]
    paging: PagingArgs,
    #[command(flatten)]
    snapshot: SnapshotArgs,
    #[command(flatten)]
    pub(super) connection: ConnectionArgs,
}

impl ScanArgs {
    /// Also gives its question.
    pub(super) async fn run(self, client: &Client) -> Result<(CallResponse, ScanQuestion), Error> {
        let (prefix, at) =
            (self.prefix.unwrap_or_default(), self.snapshot.choice(&self.connection));
        let (mut page, mut all) = (self.paging.page.map(PageToken), Vec::new());
        loop {
            let mut bookmark = client.bookmark();
            let (prefix, limit) = (prefix.clone(), self.paging.limit);
            let (call, question) =
                ScanCursor::call(prefix, self.marks, limit, page, at, &mut bookmark)?;
            let mut prepared = client.prepare(call).with_bookmark(bookmark);
            let mut response = client.send(&mut prepared).await?;
            page = ScanCursor::token_after(Some(question), &response).filter(|_| self.paging.all);
            let Reply::Scan { entities, .. } = &mut response.reply else {
                return Ok((response, question));
            };
            all.append(entities);
            if page.is_none() {
                *entities = joined(all);
                return Ok((response, question));
            }
        }
    }
}

/// Puts together the parts of each entity that was larger than a page.
fn joined(mut parts: Vec<(Key, EntityState)>) -> Vec<(Key, EntityState)> {
    parts.dedup_by(|part, whole| {
        let is_same = part.0 == whole.0;
        if is_same {
            whole.1.cells.append(&mut part.1.cells);
        }
        is_same
    });
    parts
}

#[derive(clap::Args)]
pub(crate) struct HistoryArgs {
    /// The entity's key, such as shipment/1
    #[arg(value_parser = syntax::key)]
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
        let Page { position, items, next, redacted, .. } = self.paging.fetch(pages).await?;
        let reply = Reply::History { position, changes: items, next_page: next };
        Ok(CallResponse { redacted, ..response(client, reply) })
    }
}
