//! The stamps that a gateway gives, and those that it lets into the log.

use meridian_model::api::{Ack, Call, Code, IdempotencyKey};
use meridian_model::{
    BlockNumber, Epoch, FormerLog, Lane, LogExtent, LogId, LogTime, Peer, Position, Region,
    RequestId, Restore, Stamp, Timeline,
};
use meridian_protocol::{
    AppendResult, CertifierProgress, DenialReason, Message, RegionHealth, RegionMetadata,
};

use super::harness::{
    HUB, REGION, TestGateway, cluster, metadata, point, progress, set, transact, write,
};

const LOG: Option<LogId> = Some(LogId(5));

fn stamp(position: u64, block: u64) -> Stamp {
    let extent = LogExtent { position: Position(position), block: BlockNumber(block) };
    Stamp { log: LOG, region: Region(0), extent }
}

/// Each fold comes a moment after the last.
fn hear(gateway: &mut TestGateway, fold: u64, own: Stamp, health: RegionHealth) {
    let time = LogTime::from_micros(fold);
    let mut progress = CertifierProgress { time, ..progress(fold, own.extent.position.0) };
    progress.head.hash.log = LOG;
    gateway.hear_hub(
        progress,
        RegionMetadata { sealed: own.extent.block, health, ..metadata(Some(1)) },
    );
}

fn with(stamp: Stamp, mut call: Call) -> Call {
    let (Call::Write { idempotency_key, .. } | Call::Transact { idempotency_key, .. }) = &mut call
    else {
        unreachable!()
    };
    let key = IdempotencyKey::new(RequestId { client: "depot".into(), sequence: 1 }, 0);
    *idempotency_key = Some(IdempotencyKey { stamp: Some(stamp), ..key });
    call
}

/// Whether the call reaches the log within two seconds, or else its error. The gateway stays at
/// position 10 and block 7. In an open region, empty folds go on.
fn fate(call: Call, health: RegionHealth) -> Result<(), Code> {
    let mut gateway = TestGateway::new(cluster(3, 1, 1));
    hear(&mut gateway, 1, stamp(10, 7), health);
    gateway.wait(100);
    gateway.tick();
    gateway.call(call);
    for step in 2..22 {
        gateway.wait(100);
        hear(
            &mut gateway,
            if health == RegionHealth::Open { step } else { 1 },
            stamp(10, 7),
            health,
        );
        let is_logged =
            |it: &(_, Message)| matches!(it.1, Message::Append { .. } | Message::Submit(..));
        if gateway.tick().all.iter().any(is_logged) {
            return Ok(());
        } else if let Some(result) = gateway.result() {
            return Err(result.unwrap_err().code);
        }
    }
    panic!("it is still waiting");
}

#[test]
fn stamps_keep_rising_in_a_region_that_is_cut_off() {
    let mut gateway = TestGateway::new(cluster(3, 1, 1));
    for block in [7, 8] {
        hear(&mut gateway, 1, stamp(10, block), RegionHealth::CutOff);
        gateway.call(Call::Stamp);
        assert_eq!(gateway.result().unwrap().unwrap().stamp, Some(stamp(10, block)));
    }
}

#[test]
fn a_stamp_from_the_future_is_refused_and_never_logged() {
    let regional = |stamp| with(stamp, write("e", 1, Ack::Regional));
    for (stamp, expected) in [
        (stamp(10, 7), Ok(())),
        (stamp(9, 900), Ok(())),
        (stamp(10, 8), Err(Code::Unavailable)),
        (stamp(11, 0), Err(Code::Unavailable)),
    ] {
        assert_eq!(fate(regional(stamp), RegionHealth::CutOff), expected, "{stamp:?}");
    }
    let early = with(stamp(11, 0), transact(set(1)));
    assert_eq!(fate(early, RegionHealth::Open), Err(Code::Unavailable));
}

#[test]
fn a_stamp_that_names_a_lost_block_is_served_once_its_region_is_open() {
    assert_eq!(
        fate(with(stamp(10, 900), write("e", 1, Ack::Regional)), RegionHealth::Open),
        Ok(())
    );
}

/// The cluster has been put back, and its new timeline has had no entry yet.
#[test]
fn a_stamp_that_names_a_lost_position_is_served_since_the_next_entry_will_skip_that() {
    let timeline = Timeline::default().reaching(Position(9_000));
    let floor = timeline.floor().0;
    for (position, is_served) in [(11, true), (floor, true), (floor + 1, false)] {
        let mut gateway = TestGateway::new(cluster(1, 1, 1));
        let mut progress = CertifierProgress { timeline, ..progress(1, 10) };
        progress.head.hash.log = LOG;
        gateway.hear_hub(progress.clone(), metadata(Some(1)));
        gateway.call(with(stamp(position, 0), transact(set(1))));
        gateway.wait(100);
        let proposals = gateway.tick().proposals;
        assert_eq!(proposals.len(), usize::from(is_served), "at {position}");
        for proposal in proposals {
            let verdicts = vec![(proposal.caller.correlation_id, Err(DenialReason::TooOld))];
            gateway
                .hear(HUB, Message::Progress(CertifierProgress { verdicts, ..progress.clone() }));
            assert_eq!(gateway.result().unwrap().unwrap_err().look_after, Some(Position(10)));
        }
    }
}

#[test]
fn a_request_is_invalid_in_every_send_only_if_its_stamp_is_of_this_log() {
    let mut gateway = TestGateway::new(cluster(3, 1, 1));
    hear(&mut gateway, 1, stamp(10, 7), RegionHealth::Open);
    for log in [LOG, Some(LogId(6))] {
        gateway.call(with(Stamp { log, ..stamp(1, 1) }, write("", 1, Ack::Global)));
        let error = gateway.result().unwrap().unwrap_err();
        assert_eq!((error.code, error.in_every_send), (Code::Invalid, log == LOG));
    }
}

#[test]
fn a_reserved_name_is_not_invalid_in_every_send_since_an_earlier_release_took_it() {
    let mut gateway = TestGateway::new(cluster(3, 1, 1));
    hear(&mut gateway, 1, stamp(10, 7), RegionHealth::Open);
    let (mut by_key, mut by_name) = (set(1), set(1));
    by_key.writes[0].target = meridian_model::WriteTarget::Key("_meridian/a".into());
    by_name.writes[0].edits[0].0 = "_meridian/a".into();
    let mut and_worse = by_name.clone();
    and_worse.writes.extend(by_key.writes.iter().cloned());
    and_worse.writes[1].edits.clear();
    let plain = write("_meridian/a", 1, Ack::Global);
    let calls = [plain, transact(by_key), transact(by_name), transact(and_worse)];
    for (call, is_final) in calls.into_iter().zip([false, false, false, true]) {
        gateway.call(with(stamp(1, 1), call));
        let error = gateway.result().unwrap().unwrap_err();
        assert_eq!((error.code, error.in_every_send), (Code::Invalid, is_final));
    }
}

#[test]
fn until_an_upgrade_is_finished_a_transaction_that_fails_only_a_later_check_gets_its_first_outcome()
{
    use meridian_model::api::Reply;
    use meridian_model::cluster::ClusterFile;
    use meridian_model::{Edition, Outcome};

    let mut gateway = TestGateway::new(ClusterFile { edition: Edition::THIRD, ..cluster(3, 1, 1) });
    hear(&mut gateway, 1, stamp(10, 7), RegionHealth::Open);
    let mut reserved = set(1);
    reserved.writes[0].edits[0].0 = "_meridian/a".into();
    let position = Position(5);
    for (fold, outcome) in
        (2..).zip([Outcome::Committed { position }, Outcome::Expired { position }])
    {
        gateway.call(with(stamp(1, 1), transact(reserved.clone())));
        let proposal = gateway.tick().proposals.pop().unwrap();
        assert_eq!(proposal.deadline, LogTime::ZERO, "it must not be able to run");
        let verdicts = vec![(proposal.caller.correlation_id, Ok(outcome.clone()))];
        let mut progress = CertifierProgress { verdicts, ..progress(fold, 10) };
        progress.head.hash.log = LOG;
        gateway.hear_hub(progress, metadata(Some(1)));
        let result = gateway.result().unwrap().map(|it| it.reply);
        let expected = match outcome {
            Outcome::Expired { .. } => Err((Code::Invalid, false)),
            outcome => Ok(Reply::Transact(outcome)),
        };
        assert_eq!(result.map_err(|it| (it.code, it.in_every_send)), expected);
    }
}

#[test]
fn a_resend_that_calls_itself_settled_is_invalid_only_in_that_send() {
    let mut gateway = TestGateway::new(cluster(3, 1, 1));
    hear(&mut gateway, 1, stamp(10, 7), RegionHealth::Open);
    let mut call = with(stamp(1, 1), write("a", 1, Ack::Global));
    call.idempotency_key_mut().unwrap().settled_below = u64::MAX;
    gateway.call(call);
    let error = gateway.result().unwrap().unwrap_err();
    assert_eq!((error.code, error.in_every_send), (Code::Invalid, false));
}

#[test]
fn an_empty_log_calls_no_request_with_no_stamp_invalid_in_every_send() {
    let mut gateway = TestGateway::new(cluster(1, 1, 1));
    for position in [0, 5] {
        gateway.hear_hub(progress(1 + position, position), metadata(Some(1)));
        gateway.call(write("", 1, Ack::Global));
        assert_eq!(gateway.result().unwrap().unwrap_err().in_every_send, position > 0);
    }
}

#[test]
fn too_old_never_says_to_look_in_the_stream_from_before_an_import() {
    let mut gateway = TestGateway::new(cluster(1, 1, 1));
    let imported = CertifierProgress { is_imported: true, ..progress(2, 5) };
    gateway.hear_hub(imported, metadata(Some(1)));
    gateway.call(with(Stamp::default(), write("e", 1, Ack::Global)));
    gateway.wait(100);
    for (leader, message) in gateway.tick().all {
        let Message::Append { writes, .. } = message else { continue };
        let denial =
            AppendResult { correlation_id: writes[0].0, result: Err(DenialReason::TooOld) };
        gateway.hear(leader, Message::Appended(vec![denial], point(5)));
    }
    assert_eq!(gateway.result().unwrap().unwrap_err().look_after, Some(Position(1)));
}

#[test]
fn only_a_transaction_may_have_another_regions_stamp_and_nothing_another_clusters() {
    let abroad = Stamp { region: Region(2), ..stamp(10, 900) };
    let foreign = Stamp { log: Some(LogId(6)), ..stamp(1, 1) };
    for (call, expected) in [
        (with(abroad, transact(set(1))), Ok(())),
        (with(abroad, write("e", 1, Ack::Global)), Err(Code::Unavailable)),
        (with(foreign, transact(set(1))), Err(Code::Invalid)),
        (with(foreign, write("e", 1, Ack::Regional)), Err(Code::Invalid)),
    ] {
        assert_eq!(fate(call.clone(), RegionHealth::Open), expected, "{call:?}");
    }
}

#[test]
fn an_id_with_no_stamp_waits_while_a_hub_that_is_starting_shows_an_empty_log() {
    let mut gateway = TestGateway::new(cluster(1, 1, 1));
    let id = RequestId { client: "depot".into(), sequence: 1 };
    let (entity, changes) = ("a".into(), [("n", None)].into_iter().collect());
    let idempotency_key = Some(IdempotencyKey::new(id, 0));
    gateway.call(Call::Write { idempotency_key, entity, changes, ack: Ack::Regional });
    for (fold, health) in [(1, RegionHealth::Starting), (2, RegionHealth::Open)] {
        gateway.hear_hub(progress(fold, 0), RegionMetadata { health, ..metadata(Some(1)) });
        let mut sent = Vec::new();
        for _ in 0..3 {
            gateway.wait(100);
            sent.extend(gateway.tick().all.into_iter().map(|(_, message)| message));
        }
        let is_sent = sent.iter().any(|it| matches!(it, Message::Append { .. }));
        assert_eq!(is_sent, health == RegionHealth::Open, "{health:?}");
    }
}

/// Whether a new gateway lets an id with no stamp through, if so many of three hubs show an empty log.
fn is_let_through_by(hubs: u8, metadata: &RegionMetadata) -> bool {
    let mut gateway = TestGateway::new(cluster(3, 3, 1));
    gateway.call(unstamped_write());
    (0..30).any(|_| {
        for hub in (0..hubs).map(|lane| Peer::Hub { region: REGION, lane: Lane(lane) }) {
            gateway.hear(hub, Message::Progress(progress(1, 0)));
            gateway.hear(hub, Message::RegionMetadata(metadata.clone()));
        }
        // A leader's name may come from a hub that says nothing of the log.
        let named = RegionMetadata { health: RegionHealth::Starting, ..self::metadata(Some(1)) };
        gateway.hear(Peer::Hub { region: REGION, lane: Lane(2) }, Message::RegionMetadata(named));
        gateway.wait(100);
        gateway.tick().all.iter().any(|(_, it)| matches!(it, Message::Append { .. }))
    })
}

fn unstamped_write() -> Call {
    let id = RequestId { client: "depot".into(), sequence: 1 };
    let (entity, changes) = ("a".into(), [("n", None)].into_iter().collect());
    let idempotency_key = Some(IdempotencyKey::new(id, 0));
    Call::Write { idempotency_key, entity, changes, ack: Ack::Regional }
}

#[test]
fn an_id_with_no_stamp_waits_while_hubs_that_show_an_empty_log_may_have_missed_a_restore() {
    let hub = |health, term| RegionMetadata { health, ..metadata(term) };
    let cut_off = hub(RegionHealth::CutOff, Some(1));
    for (case, hubs, metadata, is_let_through) in [
        ("open", 1, hub(RegionHealth::Open, Some(1)), true),
        ("most are cut off", 2, cut_off.clone(), true),
        ("one is cut off", 1, cut_off.clone(), false),
        ("starting", 2, hub(RegionHealth::Starting, Some(1)), false),
        ("behind", 2, hub(RegionHealth::Behind, Some(1)), false),
        ("perhaps put back", 2, hub(RegionHealth::CutOff, None), false),
        ("rebuilt", 2, RegionMetadata { epoch: Epoch(1), ..cut_off }, false),
    ] {
        assert_eq!(is_let_through_by(hubs, &metadata), is_let_through, "{case}");
    }
}

#[test]
fn an_id_with_no_stamp_waits_for_a_restores_former_log_however_often_that_is_lost() {
    let mut gateway = TestGateway::new(cluster(1, 1, 1));
    let id = RequestId { client: "depot".into(), sequence: 1 };
    let former = FormerLog::new(&[], vec![(FormerLog::hash_of(&id.client), id.sequence)]);
    let (entity, changes) = ("a".into(), [("n", None)].into_iter().collect());
    let idempotency_key = Some(IdempotencyKey::new(id, 0));
    gateway.call(Call::Write { idempotency_key, entity, changes, ack: Ack::Regional });

    let (restore, mut asks) = (Restore::of_recipe("restore:1,5,9").unwrap(), 0);
    for fold in 1..=25 {
        let restore = Some(Box::new(restore));
        let progress = CertifierProgress { is_imported: true, restore, ..progress(fold, 9) };
        gateway.hear_hub(progress, metadata(Some(1)));
        gateway.wait(100);
        for (_, message) in gateway.tick().all {
            assert!(!matches!(message, Message::Append { .. }));
            asks += usize::from(message == Message::AskFormerLog);
        }
    }
    assert_eq!(asks, 3);
    gateway.hear(HUB, Message::FormerLog(restore, former));
    gateway.tick();
    assert_eq!(gateway.ended(), [(1, Some(Code::TooOld))]);
}
