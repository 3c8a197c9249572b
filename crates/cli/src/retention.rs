//! `meridian retention`: how long the archive keeps history.

use std::str::FromStr;
use std::time::Duration;

use anyhow::Result;
use meridian_model::Cluster;
use meridian_model::cluster::Change;
use serde_json::json;

use crate::changes::name_obstacles;
use crate::context::{Exit, GlobalArgs};

#[derive(clap::Subcommand)]
pub(crate) enum RetentionCommand {
    /// Delete history, for good, once it is this old. The present state and its versions stay.
    Set {
        /// Such as 90d or 12h; or forever, which is the default
        age: Age,
    },
    /// Show the retention.
    Show,
}

/// `None` is for ever.
#[derive(Clone, Copy)]
pub(crate) struct Age(pub(crate) Option<Duration>);

impl FromStr for Age {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        if text == "forever" {
            return Ok(Self(None));
        }
        if text.split(|it: char| !it.is_alphabetic()).any(|unit| unit.eq_ignore_ascii_case("m")) {
            return Err("`m` could be minutes or months: write `min` or `months`".into());
        }
        match humantime::parse_duration(text) {
            Ok(Duration::ZERO) => {
                Err("an age cannot be 0; to delete nothing, say `forever`".into())
            }
            parsed => parsed.map(|age| Self(Some(age))).map_err(|why| why.to_string()),
        }
    }
}

pub(crate) async fn run(context: &GlobalArgs, command: RetentionCommand) -> Result<Exit> {
    let mut first = None;
    let draft = |cluster: &Cluster| {
        let RetentionCommand::Set { age: Age(age) } = command else { return Ok(Vec::new()) };
        // Even the same age takes a new version, which voids an earlier change that is still on its way.
        let is_new = *first.get_or_insert(cluster.version()) != cluster.version();
        let is_set = is_new && cluster.retention() == age;
        Ok(Vec::from_iter((!is_set).then_some(Change::SetRetention(age))))
    };
    let known = context.load_cluster()?;
    name_obstacles(&known);
    let retention = meridian_admin::amend(&known, draft).await?.retention();
    let text = match retention.map(in_words) {
        Some(age) => format!("History is kept for {age}, and then deleted."),
        None => "History is kept for ever.".to_owned(),
    };
    context.print(&json!({"retention_s": retention.map(|age| age.as_secs())}), &text);
    Ok(Exit::Success)
}

/// Gives an age in the largest unit that divides it, so it reads as it was typed, and can be typed again.
fn in_words(age: Duration) -> String {
    let units = ["year", "month", "day", "hour", "minute", "second"];
    let whole = units.into_iter().find_map(|unit| {
        let one = humantime::parse_duration(&format!("1{unit}")).expect("it is a unit").as_nanos();
        age.as_nanos().is_multiple_of(one).then(|| (age.as_nanos() / one, unit))
    });
    match whole {
        Some((1, unit)) => format!("1 {unit}"),
        Some((count, unit)) => format!("{count} {unit}s"),
        None => format!("{} seconds", age.as_secs_f64()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_age_is_shown_in_the_unit_that_was_typed() {
        for (typed, shown) in [
            ("90d", "90 days"),
            ("18months", "18 months"),
            ("1y", "1 year"),
            ("1d 12h", "36 hours"),
            ("6min", "6 minutes"),
            ("1500ms", "1.5 seconds"),
        ] {
            let [age, again] = [typed, shown].map(|text| text.parse::<Age>().unwrap().0.unwrap());
            assert_eq!((&*in_words(age), again), (shown, age));
        }
    }

    #[test]
    fn an_age_that_could_be_misread_is_refused() {
        let seconds = |text: &str| text.parse().ok().map(|Age(age)| age.map(|it| it.as_secs()));
        assert_eq!(["90d", "6min"].map(seconds), [Some(Some(90 * 86_400)), Some(Some(360))]);
        assert_eq!(seconds("forever"), Some(None));
        assert_eq!(["6m", "6M", "90", "0", "0d", "", "never"].map(seconds), [None; 7]);
    }
}
