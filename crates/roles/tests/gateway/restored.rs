//! What a gateway refuses at the positions of a restored history.

use meridian_model::api::{At, Call, CallResponse, Code, Error, Rehearsal, Reply};
use meridian_model::codec::Trailing;
use meridian_model::query::{KeyFilter, QueryAnswer, Search};
use meridian_model::{Field, FormerLog, Position, Restore, Selection};
use meridian_protocol::{CertifierProgress, Message};

use super::harness::{HUB, TestGateway, cluster, metadata, progress};

/// The history ends at position 50. Every store is willing to give `answer`.
fn refusal(former: &FormerLog, call: Call, answer: &QueryAnswer) -> Option<Code> {
    result(restored(former), call, answer).err().map(|error| error.code)
}

fn restored(former: &FormerLog) -> TestGateway {
    let mut gateway = TestGateway::new(cluster(1, 1, 1));
    let restore = Restore::of_recipe("restore:1,50,90").unwrap();
    let begun = CertifierProgress {
        is_imported: true,
        restore: Some(Box::new(restore)),
        ..progress(1, 90)
    };
    gateway.hear_hub(begun, metadata(Some(1)));
    gateway.tick();
    gateway.hear(HUB, Message::FormerLog(restore, former.clone()));
    gateway
}

fn result(
    mut gateway: TestGateway,
    call: Call,
    answer: &QueryAnswer,
) -> Result<CallResponse, Error> {
    gateway.call(call);
    for asked in gateway.tick().queries {
        gateway.answer(&asked, 90, Ok(answer.clone()));
    }
    gateway.tick();
    gateway.result().expect("it has ended")
}

fn search_at(former: &FormerLog, position: u64) -> Option<Code> {
    let search = Search { equals: vec![("status".into(), "lost".into())], ..Search::default() };
    let call = Call::Search { search, limit: 10, page: None, at: At::Exactly(Position(position)) };
    refusal(former, call, &QueryAnswer::Hits { hits: Vec::new(), more: false })
}

#[test]
fn a_search_or_a_watch_from_before_an_inherited_purge_is_too_old() {
    let mut former = FormerLog::new(&[Position(1)..Position(9)], Vec::new());
    former.purged_through = Trailing(Some(Position(30)));
    let watch_after = |position| {
        let (filter, after) = (KeyFilter::default(), Some(Position(position)));
        let call = Call::Events { filter, after, limit: 10, options: Default::default() };
        refusal(&former, call, &QueryAnswer::Events { entries: Vec::new(), through: Position(40) })
    };
    assert_eq!([29, 30].map(|at| search_at(&former, at)), [Some(Code::TooOld), None]);
    assert_eq!([29, 30].map(watch_after), [Some(Code::TooOld), None]);
}

#[test]
fn no_position_is_answered_that_a_restore_with_no_former_log_may_have_skipped() {
    let answers = [49, 50, 90].map(|at| search_at(&FormerLog::default(), at));
    assert_eq!(answers, [Some(Code::Invalid), None, None]);
}

#[test]
fn a_pipelined_read_from_before_a_purge_says_that_it_is_redacted() {
    let mut former = FormerLog::new(&[Position(1)..Position(9)], Vec::new());
    former.purged_through = Trailing(Some(Position(30)));
    let mut gateway = restored(&former);
    let hot = Field { entity: "hot".into(), attribute: "slot".into() };
    gateway.hear(HUB, Message::HotFields(vec![hot]));
    let (entities, at) =
        (vec![("hot".into(), Selection::only(["slot"]))], At::Exactly(Position(29)));
    let call = Call::PipelinedRead { entities, at, rehearsal: Rehearsal::Offered };
    let entities = vec![Default::default()];
    let answer = QueryAnswer::Entities { entities, bytes: 0, removals_after: Position::ZERO };
    let response = result(gateway, call, &answer).unwrap();
    assert!(matches!(response.reply, Reply::PendingRead { .. }), "{response:?}");
    assert!(response.redacted);
}
