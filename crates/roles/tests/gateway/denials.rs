//! A denial speaks of one copy of a request. The caller is told "no effect" only if that covers all.

use meridian_model::api::{Ack, Call, Code, IdempotencyKey};
use meridian_model::*;
use meridian_protocol::DenialReason::{IdReused, Malformed, TooOld};
use meridian_protocol::*;

use super::harness::*;

const LEADER: Peer = Peer::Stripe { region: REGION, stripe: Stripe(0), lane: Lane(0) };

/// A gateway that has sent one request once for each of `terms`, and has had no answer.
struct Unanswered(TestGateway, CorrelationId);

impl Unanswered {
    fn new(mut call: Call, terms: &[u64]) -> Self {
        let (mut gateway, mut copies) = (TestGateway::new(cluster(1, 3, 1)), Vec::new());
        if let Call::Write { idempotency_key, .. } | Call::Transact { idempotency_key, .. } =
            &mut call
        {
            let id = RequestId { client: "depot".into(), sequence: 1 };
            *idempotency_key = Some(IdempotencyKey::new(id, 0));
        }
        gateway.hear_hub(progress(1, 1), metadata(Some(terms[0])));
        gateway.call(call);
        for (nth, &term) in terms.iter().enumerate() {
            while copies.len() == nth {
                gateway.wait(20);
                gateway.hear_hub(progress(1, 1), metadata(Some(term)));
                let sent = gateway.tick();
                copies.extend(sent.proposals.iter().map(|it| it.caller.correlation_id));
                copies.extend(sent.all.iter().filter_map(|(_, message)| match message {
                    Message::Append { writes, .. } => Some(writes[0].0),
                    _ => None,
                }));
            }
        }
        Self(gateway, copies[0])
    }

    fn write(terms: &[u64]) -> Self {
        Self::new(write("e", 1, Ack::Global), terms)
    }

    /// What the caller is told, if anything, once the stripe has said this.
    fn after(&mut self, result: Result<WriteAck, DenialReason>) -> Option<Option<Code>> {
        let answer = AppendResult { correlation_id: self.1, result };
        self.0.hear(LEADER, Message::Appended(vec![answer], point(2)));
        self.0.ended().pop().map(|(_, error)| error)
    }
}

#[test]
fn a_position_is_not_passed_on_until_the_gateway_can_name_its_branch() {
    let mut write = Unanswered::write(&[1]);
    assert_eq!(write.after(Ok(WriteAck::Global(Position(3)))), None);
    write.0.hear(HUB, Message::TurnSignals(Vec::new(), point(3)));
    assert_eq!(write.after(Ok(WriteAck::Global(Position(3)))), Some(None));
}

#[test]
fn one_leaders_silence_does_not_delay_a_resend_to_the_next() {
    let ms_until_sent = |terms| Unanswered::write(terms).0.ms();
    let wait = ms_until_sent(&[1, 1, 2, 2]) - ms_until_sent(&[1, 1, 2]);
    assert!(wait <= ms_until_sent(&[1, 1]), "it waited {wait} ms");
}

#[test]
fn a_write_whose_duplicate_is_too_old_still_gets_the_ack_of_its_first_copy() {
    let mut write = Unanswered::write(&[1, 1]);
    assert_eq!(write.after(Err(TooOld)), None);
    assert_eq!(write.after(Ok(WriteAck::Global(Position(2)))), Some(None));
}

#[test]
fn a_write_that_was_denied_for_its_id_is_unknown_unless_that_was_its_only_copy() {
    assert_eq!(Unanswered::write(&[1]).after(Err(TooOld)), Some(Some(Code::TooOld)));
    assert_eq!(Unanswered::write(&[1, 2]).after(Err(TooOld)), Some(Some(Code::Unknown)));
    let mut twice = Unanswered::write(&[1, 1]);
    assert_eq!([TooOld; 2].map(|it| twice.after(Err(it))), [None, Some(Some(Code::Unknown))]);

    assert_eq!(Unanswered::write(&[1]).after(Err(IdReused)), Some(Some(Code::Invalid)));
    for terms in [[1, 1], [1, 2]] {
        assert_eq!(Unanswered::write(&terms).after(Err(IdReused)), Some(Some(Code::Unknown)));
    }
}

// Known issue: reused-id-gets-unknown.
#[test]
#[should_panic(expected = "left: Some(Some(Unknown))")]
fn a_write_whose_id_was_reused_is_invalid_if_its_earlier_copy_was_deferred() {
    let mut twice = Unanswered::write(&[1, 1]);
    assert_eq!(twice.after(Err(DenialReason::Deferred)), None);
    assert_eq!(twice.after(Err(IdReused)), Some(Some(Code::Invalid)));
}

#[test]
fn a_transaction_that_was_denied_is_unknown_if_another_copy_may_fare_differently() {
    let told = |terms: &[u64], denial| {
        let Unanswered(mut gateway, id) = Unanswered::new(transact(set(1)), terms);
        let verdicts = vec![(id, Err(denial))];
        gateway.hear(HUB, Message::Progress(CertifierProgress { verdicts, ..progress(1, 1) }));
        gateway.result().unwrap().unwrap_err().code
    };
    let denials = [TooOld, Malformed, IdReused];
    assert_eq!(denials.map(|it| told(&[1], it)), [Code::TooOld, Code::Invalid, Code::Invalid]);
    for terms in [[1, 1], [1, 2]] {
        assert_eq!(
            denials.map(|it| told(&terms, it)),
            [Code::Unknown, Code::Unknown, Code::Invalid]
        );
    }
}
