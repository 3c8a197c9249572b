//! `meridian write` and `meridian transact`.

use std::collections::BTreeSet;
use std::io;

use clap::error::ErrorKind;
use clap::{ArgMatches, Args, Command, FromArgMatches};
use meridian_api::json::Endpoint;
use meridian_client::{Client, Error};
use meridian_model::api::{self, Ack, Call, CallResponse};
use meridian_model::{
    AsOf, Changes, Cluster, Condition, Erase, Key, Name, Read, SearchRead, Transaction, Value,
    WriteIntent,
};

use super::repeats::{IdArgs, Origin};
use super::{ConnectionArgs, syntax};

#[derive(clap::Args)]
#[command(after_help = "Example:\n  meridian write shipment/1 status=loaded pallets=12 note=null")]
pub(crate) struct WriteArgs {
    /// The entity's key, such as shipment/1
    #[arg(value_parser = syntax::key)]
    entity: Key,
    /// A value is read as JSON if it can be, and otherwise as a string; null removes the attribute
    #[arg(required = true, value_name = "ATTRIBUTE=VALUE", value_parser = syntax::change)]
    changes: Vec<(Name, Option<Value>)>,
    /// Change only the attributes that have no later mark; a write without this always wins, and clears the mark
    #[arg(long, value_name = "NUMBER|TIME", value_parser = syntax::as_of)]
    as_of: Option<AsOf>,
    /// A regional ack works in a cut-off region, but is lost if that is destroyed before it rejoins
    #[arg(long, default_value = "global", value_parser = ["global", "regional"])]
    ack: String,
    #[command(flatten)]
    id: IdArgs,
    #[command(flatten)]
    pub(super) connection: ConnectionArgs,
}

impl WriteArgs {
    /// Also says whether it must stay in one region, as a repeat must: that of its stamp.
    pub(super) fn connection(&self, cluster: &Cluster) -> (ConnectionArgs, bool) {
        let stamped = self.id.region().filter(|_| self.connection.region.is_none());
        (self.connection.in_region(cluster, stamped), self.id.is_given())
    }

    pub(super) fn call(self) -> Call {
        let ack = if self.ack == "regional" { Ack::Regional } else { Ack::Global };
        let changes =
            self.changes.iter().map(|(name, new)| (name, new.as_ref().map(Value::as_ref)));
        let changes = changes.collect::<Changes>().with_as_of(self.as_of);
        Call::Write { idempotency_key: self.id.key(), entity: self.entity, changes, ack }
    }
}

const EXAMPLES: &str = "\
A FIELD is ENTITY.ATTRIBUTE. In a write, [FIELD] is the entity whose key that field holds.
Removals and erasures are applied first; then the changes to each attribute, in the order given.
Conditions, [FIELD] and copies see the state before them all.

Examples:
  meridian transact --read slot/8.holder@812 --set slot/8.holder=container/3
  meridian transact --if slot/8.holder=null --set '[container/3.slot].holder=null' \\
      --set slot/8.holder=container/3 --set container/3.slot=slot/8
  meridian transact --search truck=truck/1@812 --hit container/1 --set container/3.truck=truck/1
  meridian transact - < transaction.json";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES, arg_required_else_help = true)]
pub(crate) struct TransactArgs {
    /// The whole transaction, as the JSON that /v1/transact takes; - reads standard input
    #[arg(value_name = "JSON", conflicts_with = "TransactionParts")]
    body: Option<String>,
    #[command(flatten)]
    parts: PartsInOrder,
    #[command(flatten)]
    id: IdArgs,
    #[command(flatten)]
    pub(super) connection: ConnectionArgs,
}

#[derive(clap::Args)]
struct TransactionParts {
    /// Reject the transaction if this was written after that position; ENTITY.* is the whole entity
    #[arg(long, value_name = "FIELD@POSITION", value_parser = syntax::read)]
    read: Vec<Read>,
    /// Reject it unless this search still finds just the hits that it found at that position
    #[arg(long, value_name = "ATTRIBUTE=VALUE@POSITION", value_parser = syntax::search)]
    search: Vec<SearchRead>,
    /// A hit of the --search before it
    #[arg(long, value_name = "ENTITY", value_parser = syntax::key)]
    hit: Vec<Key>,
    /// Decline the transaction unless this holds; also != < <= > >=, and null is absent
    #[arg(long = "if", value_name = "FIELD=VALUE", value_parser = syntax::condition)]
    conditions: Vec<Condition>,
    /// Set an attribute; null removes it
    #[arg(long, value_name = "FIELD=VALUE", value_parser = syntax::set)]
    set: Vec<WriteIntent>,
    /// Add to a number
    #[arg(long, value_name = "FIELD=NUMBER", value_parser = syntax::add)]
    add: Vec<WriteIntent>,
    /// Set an attribute to the value of another
    #[arg(long, value_name = "FIELD=FIELD", value_parser = syntax::copy)]
    copy: Vec<WriteIntent>,
    /// Remove a whole entity
    #[arg(long, value_name = "ENTITY", value_parser = syntax::remove)]
    remove: Vec<WriteIntent>,
    /// Remove a whole entity with its history, for good
    #[arg(long, value_name = "ENTITY", value_parser = syntax::key)]
    erase: Vec<Key>,
    /// Leave this mark on every attribute that it writes, so that no write with an earlier --as-of replaces them
    #[arg(long, value_name = "NUMBER|TIME", value_parser = syntax::as_of)]
    set_as_of: Option<AsOf>,
}

/// The parser gives each flag's values by themselves, and their order among the others apart.
struct PartsInOrder(Transaction);

impl FromArgMatches for PartsInOrder {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, clap::Error> {
        let TransactionParts {
            read,
            search,
            hit,
            conditions,
            set,
            add,
            copy,
            remove,
            erase,
            set_as_of,
        } = TransactionParts::from_arg_matches(matches)?;
        let searches = with_hits(search, hit, matches)?;
        let flags = [("set", set), ("add", add), ("copy", copy)].into_iter();
        let mut edits =
            Vec::from_iter(flags.flat_map(|(flag, writes)| {
                matches.indices_of(flag).into_iter().flatten().zip(writes)
            }));
        // Otherwise their order has no effect, and should not make a repeat a different request.
        let names = BTreeSet::from_iter(edits.iter().map(|(_, write)| &write.edits[0].0));
        if names.len() < edits.len() {
            edits.sort_by_key(|(index, _)| *index);
        }
        let erasures = erase.into_iter().map(|key| WriteIntent::erasure(key, Erase::Now));
        let mut writes = Vec::from_iter(remove.into_iter().chain(erasures));
        let is_set_again =
            |removal: &WriteIntent| edits.iter().any(|(_, write)| write.target == removal.target);
        if set_as_of.is_some() && !writes.iter().all(is_set_again) {
            let why = "--remove and --erase leave no mark, so --set-as-of would not keep late \
                       writes out; also --set each of the entity's attributes to null";
            return Err(clap::Error::raw(ErrorKind::ArgumentConflict, why));
        }
        writes.extend(edits.into_iter().map(|(_, write)| WriteIntent { set_as_of, ..write }));
        Ok(Self(Transaction { reads: read, searches, conditions, writes, ..Default::default() }))
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        Self::from_arg_matches(matches).map(|parts| *self = parts)
    }
}

fn with_hits(
    mut searches: Vec<SearchRead>,
    hits: Vec<Key>,
    matches: &ArgMatches,
) -> Result<Vec<SearchRead>, clap::Error> {
    let indices = |flag| matches.indices_of(flag).into_iter().flatten();
    for (index, hit) in indices("hit").zip(hits) {
        let earlier = indices("search").zip(&mut searches).filter(|(at, _)| *at < index);
        let (_, search) = earlier.last().ok_or_else(|| {
            clap::Error::raw(ErrorKind::MissingRequiredArgument, "--hit must follow its --search")
        })?;
        search.hits.push(hit);
    }
    searches.iter_mut().for_each(|search| search.hits.sort_unstable());
    Ok(searches)
}

impl Args for PartsInOrder {
    fn augment_args(command: Command) -> Command {
        TransactionParts::augment_args(command)
    }

    fn augment_args_for_update(command: Command) -> Command {
        TransactionParts::augment_args_for_update(command)
    }
}

impl TransactArgs {
    pub(super) async fn run(self, client: &Client, origin: Origin) -> Result<CallResponse, Error> {
        let Some(mut body) = self.body else {
            let PartsInOrder(transaction) = self.parts;
            return origin
                .send(client, Call::Transact { idempotency_key: self.id.key(), transaction })
                .await;
        };
        if body == "-" {
            let unreadable = |error| api::Error::invalid(format!("standard input: {error}"));
            body = io::read_to_string(io::stdin()).map_err(unreadable)?;
        }
        let mut request = Endpoint::Transact.parse(body.as_bytes())?;
        if let Call::Transact { idempotency_key, .. } = &mut request.call {
            *idempotency_key = self.id.key().or(idempotency_key.take());
        }
        request.bookmark.iter().try_for_each(|bookmark| client.join_bookmark(bookmark))?;
        match self.connection.timeout_ms {
            Some(_) => origin.send(client, request.call).await,
            None => origin.send(&client.with_timeout(request.timeout), request.call).await,
        }
    }
}
