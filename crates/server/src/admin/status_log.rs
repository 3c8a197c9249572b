//! Logs changes in the health of a node's roles, and the elections that they win. Roles do no IO, and so
//! cannot log.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use meridian_model::cluster::RoleName;
use tracing::{field, info, warn};

use super::Admin;

/// A change that is undone within this interval may not be logged.
const POLL: Duration = Duration::from_secs(1);

pub(crate) async fn log_changes(admin: Arc<Admin>) {
    let mut known = BTreeMap::new();
    loop {
        tokio::time::sleep(POLL).await;
        for status in admin.roles().await {
            let role = field::display(RoleName::from(status.peer));
            let (trouble, led) = (status.trouble(), status.leads().collect::<BTreeSet<_>>());
            let (was_trouble, was_led): &mut (_, BTreeSet<_>) =
                known.entry(status.peer).or_default();
            match trouble {
                _ if trouble == *was_trouble => {}
                Some(trouble) => warn!(role, trouble = trouble.name(), "a role {trouble}"),
                None => info!(role, "a role is healthy again"),
            }
            *was_trouble = trouble;
            if status.status.is_some() {
                let won = led.difference(was_led);
                won.for_each(|(group, term)| info!(role, group, term, "leading"));
                *was_led = led;
            }
        }
    }
}
