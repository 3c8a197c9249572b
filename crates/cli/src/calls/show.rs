//! Answers as text, for people.

use meridian_api::{json, verify};
use meridian_model::api::{CallResponse, CopyDigest, PageToken, Reply};
use meridian_model::query::Digest;
use meridian_model::query::{Cell, Change, ChangeEvent, EntityState};
use meridian_model::{
    Cluster, Conflict, Date, Decline, Key, Outcome, Position, Precedence, ScanCursor, ScanQuestion,
    Value, Write,
};

pub(super) fn response(
    response: &CallResponse,
    cluster: &Cluster,
    scan: Option<ScanQuestion>,
) -> String {
    let mut lines = match &response.reply {
        Reply::Write { position: Some(position) } => vec![format!("written at {position}")],
        Reply::Write { position: None } => {
            vec![format!("in the regional log; to read it: --bookmark {}", response.bookmark)]
        }
        Reply::Writes(results) => results.iter().map(|result| format!("{result:?}")).collect(),
        Reply::Transact(verdict) => outcome(verdict),
        Reply::Read { position, entities } | Reply::PendingRead { position, entities, .. } => {
            entities.iter().flat_map(entity).chain([format!("at position {position}")]).collect()
        }
        Reply::Scan { position, entities, .. } => {
            let next_page = ScanCursor::token_after(scan, response);
            let end = end_of_page(entities.len(), *position, next_page.as_ref());
            entities.iter().flat_map(scanned).chain([end]).collect()
        }
        Reply::Search { position, entities, next_page, values, count } => {
            let end = end_of_page(entities.len(), *position, next_page.as_ref());
            let hits: Vec<String> = match values {
                Some(values) => values.iter().flat_map(entity).collect(),
                None => entities.iter().map(Key::to_string).collect(),
            };
            hits.into_iter().chain([end]).chain(count.map(|it| format!("{it} in all"))).collect()
        }
        Reply::History { position, changes, next_page } => {
            let end = end_of_page(changes.len(), *position, next_page.as_ref());
            let line = |it: &Change| {
                if it.forgotten {
                    return format!(
                        "{:>15}  any changes through here are past the retention",
                        it.position.0
                    );
                }
                let origin = it.origin.map(|region| cluster.region_name(region));
                let origin = origin.or(it.former_origin.as_deref()).unwrap_or("-");
                format!("{} {}", merged(it.position, it.time, origin), write(&it.write))
            };
            changes.iter().map(line).chain([end]).collect()
        }
        Reply::Events { entries, through, .. } if entries.is_empty() => {
            vec![format!("{:>15}  (progress)", through.0)]
        }
        Reply::Events { entries, .. } => entries.iter().flat_map(|e| entry(e, cluster)).collect(),
        Reply::Verify { position, copies } => verification(*position, copies, cluster),
        Reply::Verifying { position, percent, .. } => {
            vec![format!("{percent}% read at {position}")]
        }
        Reply::Stamp => Vec::new(),
        Reply::Import { position } => vec![format!("imported at {position}")],
    };
    if response.redacted {
        lines.push("redacted: entities that were erased later have been purged from this".into());
    }
    lines.join("\n")
}

/// A watch goes on by itself, so the pages of its snapshot are shown as one read.
pub(super) fn watch_step(step: &CallResponse, cluster: &Cluster) -> String {
    let Reply::Scan { position, entities, more, .. } = &step.reply else {
        return response(step, cluster, None);
    };
    let end = (!more).then(|| format!("at position {position}"));
    Vec::from_iter(entities.iter().flat_map(scanned).chain(end)).join("\n")
}

fn value(value: Option<&Value>) -> String {
    value.map_or("absent".into(), |value| json::value(Some(value.as_ref())).to_string())
}

fn entity(found: &(Key, EntityState)) -> Vec<String> {
    cells(found, |cell| cell.value.is_some())
}

/// A scan that asked for marks also has those of removed attributes.
fn scanned(found: &(Key, EntityState)) -> Vec<String> {
    cells(found, |cell| cell.value.is_some() || cell.mark.is_some())
}

fn cells((key, state): &(Key, EntityState), is_shown: fn(&&Cell) -> bool) -> Vec<String> {
    let present = state.cells.iter().filter(is_shown);
    let Some(width) = present.clone().map(|cell| cell.attribute.chars().count()).max() else {
        return vec![format!("{key}  (absent)")];
    };
    let cells = present.map(|cell| {
        let held = value(cell.value.as_ref());
        let mark = cell.mark.map_or(String::new(), |mark| format!(", as of {mark}"));
        format!("  {:width$}  {held}  (version {}{mark})", cell.attribute.as_str(), cell.version)
    });
    [key.to_string()].into_iter().chain(cells).collect()
}

fn write(write: &Write) -> String {
    let changes = write.shown_changes().map(|(name, new)| format!("{name}={}", json::value(new)));
    let removal = if write.is_erasure() { "(erased)" } else { "(removed)" };
    let removal = write.removed.then(|| removal.to_owned());
    let mark = match write.changes.precedence() {
        Precedence::Unmarked => None,
        Precedence::Yields(mark) => Some(format!("(as of {mark})")),
        Precedence::Overrides(mark) => Some(format!("(set as of {mark})")),
    };
    removal.into_iter().chain(changes).chain(mark).collect::<Vec<_>>().join(" ")
}

/// The columns that lead a change or an event.
fn merged(at: Position, time: Option<Date>, origin: &str) -> String {
    let time = time.map_or("-".into(), |time| time.to_string());
    format!("{:>15}  {time:27}  {origin:8}", at.0)
}

fn entry(entry: &ChangeEvent, cluster: &Cluster) -> Vec<String> {
    let merged = merged(entry.position, entry.time, cluster.region_name(entry.origin));
    let line = |one: &Write| format!("{merged} {}  {}", one.entity, write(one));
    let mut lines = Vec::new();
    for (nth, one) in entry.writes.iter().enumerate() {
        lines.push(line(one));
        let state = entry.values.get(nth).map(|state| (one.entity.clone(), state.clone()));
        lines.extend(state.iter().flat_map(entity).map(|line| format!("{:17}{line}", "")));
    }
    lines
}

fn end_of_page(count: usize, position: Position, next: Option<&PageToken>) -> String {
    let more = next.map(|PageToken(token)| format!("; for more, add --all or --page {token}"));
    format!("{count} found at position {position}{}", more.unwrap_or_default())
}

fn outcome(outcome: &Outcome) -> Vec<String> {
    let held = |held: Option<&Value>| {
        if outcome.omits_values() { "a value that is not remembered".into() } else { value(held) }
    };
    let (verdict, reasons) = match outcome {
        Outcome::Committed { .. } => ("committed", Vec::new()),
        Outcome::Rejected { conflicts, truncated, .. } => {
            let more = truncated.then(|| "and perhaps more".into());
            ("rejected", conflicts.iter().map(|one| conflict(one, held)).chain(more).collect())
        }
        Outcome::Declined { reason, .. } => ("declined", decline(reason, held)),
        Outcome::Expired { .. } => {
            ("expired", vec!["it reached the log too late, and had no effect".into()])
        }
    };
    let reasons = reasons.into_iter().map(|reason| format!("  {reason}"));
    [format!("{verdict} at {}", outcome.position())].into_iter().chain(reasons).collect()
}

fn conflict(conflict: &Conflict, value: impl Fn(Option<&Value>) -> String) -> String {
    let Conflict { entity, attribute, overtaken_at, value: now } = conflict;
    match attribute {
        None => format!("{entity} was removed at {overtaken_at}"),
        Some(name) => {
            format!("{entity}.{name} was written at {overtaken_at}, and is {}", value(now.as_ref()))
        }
    }
}

fn decline(reason: &Decline, value: impl Fn(Option<&Value>) -> String) -> Vec<String> {
    match reason {
        Decline::Condition { index, found } => {
            let found =
                found.iter().map(|(field, held)| format!("{field} is {}", value(held.as_ref())));
            [format!("condition {} is false", index + 1)].into_iter().chain(found).collect()
        }
        Decline::WrongType { field, found } => {
            vec![format!("{field} is {}, which is the wrong type", value(found.as_ref()))]
        }
        Decline::Overflow { field, found } => {
            vec![format!("{field} is {}, and adding to it would overflow", value(Some(found)))]
        }
    }
}

fn verification(position: Position, copies: &[CopyDigest], cluster: &Cluster) -> Vec<String> {
    let name = |copy: &CopyDigest| {
        format!("{}/{}.{}", cluster.region_name(copy.region), copy.kind, copy.copy)
    };
    let row = |name: String, cells: [String; 5]| {
        let cells = cells.map(|cell| format!("{cell:18}")).concat();
        format!("{name:22}{}", cells.trim_end())
    };
    let mut lines = vec![row("copy".into(), Digest::NAMES.map(Into::into))];
    for copy in copies {
        let sums = copy.digest.sums().map(|sum| sum.map_or("-".into(), |it| format!("{it:016x}")));
        lines.push(row(name(copy), sums));
    }
    let disagreements = verify::disagreements(copies);
    for (copy, count) in verify::unpurged(copies) {
        lines.push(format!("{} has {count} writes with values that were PURGED", name(copy)));
    }
    if verify::is_sound(copies) {
        lines.push(format!("all {} copies agree at position {position}", copies.len()));
    }
    for disagreement in disagreements {
        lines.push(format!("`{}` DIFFERS at position {position}:", disagreement.digest));
        for (sum, copies) in disagreement.groups {
            let names: Vec<String> = copies.into_iter().map(name).collect();
            lines.push(format!("  {sum:016x}  {}", names.join(", ")));
        }
    }
    lines
}
