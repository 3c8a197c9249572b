//! A gateway's tables of sessions, and the helper threads that serve them when its own is too busy.
//!
//! Over half of a gateway's work is its clients' sockets. So it has a table for each helper thread
//! that its node has cores for. It serves them all in its own turn until the balancer finds its
//! thread nearly full, and then lends them one by one. A lent table's calls go through the gateway's
//! inbox, and their answers through the table's mailbox.
//!
//! The helpers can read faster than the gateway works. So they read only a turn's worth ahead of it, and any
//! excess waits unread, where tenants take turns and where its wait sets the shedding level. Otherwise the
//! gateway's turns would grow to hundreds of milliseconds, and every call takes several.

use std::io;
use std::sync::Arc;
use std::task::{Context, Poll};

use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::task::JoinSet;

use super::SessionTable;
use super::mailbox::{Delivery, Mailbox};
use crate::front::bridge::responder::Responder;
use crate::front::bridge::{Service, Submit};
use crate::front::wire::errors::CallResult;
use crate::front::wire::session::upgrade::NewSession;

/// The most calls that the tables together read ahead. That is some tens of milliseconds of the gateway's work.
const CALLS_PER_TURN: usize = 1_024;

pub(crate) struct SessionTables {
    tables: Vec<(Arc<Mailbox>, Whereabouts)>,
    /// How many sessions have been dealt to the tables.
    dealt: usize,
    /// Takes a lent table's jobs to the gateway.
    gateway: Arc<dyn Service>,
}

enum Whereabouts {
    Here(Box<SessionTable>),
    /// The task returns the table once `keep` is dropped. Dropping the task closes its sessions.
    Lent {
        task: JoinSet<Box<SessionTable>>,
        keep: Option<oneshot::Sender<()>>,
    },
}

impl SessionTables {
    /// Call it inside a runtime.
    pub(crate) fn new(count: usize, gateway: Arc<dyn Service>) -> io::Result<Self> {
        let table = |_| {
            let table = Box::new(SessionTable::new()?);
            Ok((Arc::clone(&table.mailbox), Whereabouts::Here(table)))
        };
        Ok(Self { tables: (0..count).map(table).collect::<io::Result<_>>()?, dealt: 0, gateway })
    }

    pub(crate) fn add(&mut self, session: NewSession) {
        self.dealt += 1;
        self.tables[self.dealt % self.tables.len()].0.open(session);
    }

    /// Lends the first `count` tables, each to the thread that `helper` gives for its number, and
    /// calls the others back.
    pub(crate) fn lend(&mut self, count: usize, helper: impl Fn(usize) -> Handle) {
        for (nth, (_, whereabouts)) in self.tables.iter_mut().enumerate() {
            match whereabouts {
                Whereabouts::Here(_) if nth < count => {
                    let (keep, recalled) = oneshot::channel();
                    let lent = Whereabouts::Lent { task: JoinSet::new(), keep: Some(keep) };
                    if let Whereabouts::Here(table) = std::mem::replace(whereabouts, lent)
                        && let Whereabouts::Lent { task, .. } = whereabouts
                    {
                        let serving = table.serve_apart(Arc::clone(&self.gateway), recalled);
                        task.spawn_on(serving, &helper(nth));
                    }
                }
                Whereabouts::Lent { keep, .. } if nth >= count => *keep = None,
                Whereabouts::Here(_) | Whereabouts::Lent { .. } => {}
            }
        }
    }

    /// Reads the requests that have arrived, and gives their calls and pings to `submit`. Call it in every
    /// turn, after taking the jobs of the tables that are lent.
    pub(crate) fn receive(&mut self, submit: Submit<'_>) {
        let credit = CALLS_PER_TURN.div_ceil(self.tables.len());
        for (mailbox, whereabouts) in &mut self.tables {
            mailbox.renew_credit(credit);
            if let Whereabouts::Lent { task, keep: None } = whereabouts
                && let Some(Ok(table)) = task.try_join_next()
            {
                *whereabouts = Whereabouts::Here(table);
            }
        }
        self.here().for_each(|table| table.receive(submit));
    }

    /// Like [`Responder::send`]. An answer for a table that is here goes straight to its row.
    pub(crate) fn answer(&mut self, responder: Responder, answer: CallResult) {
        let Some((row, tag, answer)) = responder.send_unless_to_row(answer) else { return };
        match self.here().find(|table| row.is_in(&table.mailbox)) {
            Some(table) => table.change(row.id, |row| row.take(Delivery::Answer(tag, answer))),
            None => row.answer(tag, answer),
        }
    }

    /// Writes the answers that are waiting.
    pub(crate) fn send(&mut self) {
        self.here().for_each(SessionTable::send);
    }

    /// Whether the last turn has left work over.
    pub(crate) fn is_behind(&mut self) -> bool {
        self.here().any(|table| table.is_behind())
    }

    /// Waits until a table that is here has news, or one comes back.
    pub(crate) fn poll_news(&mut self, context: &mut Context<'_>) -> Poll<()> {
        for (_, whereabouts) in &mut self.tables {
            if let Whereabouts::Lent { task, keep: None } = whereabouts
                && let Poll::Ready(Some(Ok(table))) = task.poll_join_next(context)
            {
                *whereabouts = Whereabouts::Here(table);
                return Poll::Ready(());
            }
        }
        let has_news = self.here().any(|table| table.poll_news(context).is_ready());
        if has_news { Poll::Ready(()) } else { Poll::Pending }
    }

    fn here(&mut self) -> impl Iterator<Item = &mut SessionTable> {
        self.tables.iter_mut().filter_map(|(_, whereabouts)| match whereabouts {
            Whereabouts::Here(table) => Some(&mut **table),
            Whereabouts::Lent { .. } => None,
        })
    }
}

/// Starts a table in a task of its own, for a `service` that has no turn to serve it in. It lasts
/// as long as the function that is returned, which gives it a session.
pub(crate) fn table_for(service: Arc<dyn Service>) -> io::Result<impl Fn(NewSession)> {
    let (table, (keep, recalled)) = (Box::new(SessionTable::new()?), oneshot::channel());
    let mailbox = Arc::clone(&table.mailbox);
    tokio::spawn(table.serve_apart(service, recalled));
    Ok(move |session| {
        let _ = &keep;
        mailbox.open(session);
    })
}

impl SessionTable {
    async fn serve_apart(
        mut self: Box<Self>,
        service: Arc<dyn Service>,
        mut recalled: oneshot::Receiver<()>,
    ) -> Box<Self> {
        let mailbox = Arc::clone(&self.mailbox);
        loop {
            self.receive(&mut |job| {
                mailbox.spend_credit();
                service.submit(job);
            });
            self.send();
            let is_behind = self.is_behind();
            tokio::select! {
                biased;
                _ = &mut recalled => return self,
                () = tokio::task::yield_now(), if is_behind => {}
                () = std::future::poll_fn(|context| self.poll_news(context)), if !is_behind => {}
            }
        }
    }
}

#[cfg(test)]
mod tests;
