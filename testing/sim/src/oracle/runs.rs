//! Holds each write of a run to all that is promised of a single one, and the run to its order.

use meridian_model::api::{Call, CallRequest, CallResponse, Error, Reply};
use meridian_roles::gateway::CallId;

use super::{OperationId, Oracle};

/// The name for one write of a call. No call has it.
fn part(id: CallId, nth: usize) -> CallId {
    CallId(id.0 | (nth as u64 + 1) << 48)
}

/// Each write as a request by itself, if this is a run.
pub(super) fn split(id: CallId, request: &CallRequest) -> Option<Vec<(CallId, CallRequest)>> {
    let Call::Writes { writes, ack } = &request.call else { return None };
    let calls = writes.iter().map(|write| write.clone().into_call(*ack)).enumerate();
    Some(
        calls.map(|(nth, call)| (part(id, nth), CallRequest { call, ..request.clone() })).collect(),
    )
}

impl Oracle {
    pub(super) fn note_order(&mut self, run: &[(CallId, CallRequest)]) {
        let ops = Vec::from_iter(run.iter().filter_map(|(_, it)| OperationId::of_call(&it.call)));
        for (nth, op) in ops.iter().enumerate() {
            self.later_in_run.entry(op.clone()).or_insert_with(|| ops[nth + 1..].to_vec());
        }
    }

    /// Call it as a write enters its region's log.
    pub(super) fn check_order(&self, op: &OperationId) {
        let is_logged = |later: &&OperationId| self.operations[*later].batch.is_some();
        let passed = self.later_in_run.get(op).into_iter().flatten().find(is_logged);
        assert_eq!(passed, None, "out of the call's order: {op:?} is logged after a later write");
    }

    pub(super) fn run_answered(&mut self, id: CallId, answer: &Result<CallResponse, Error>) {
        let count = (0..).take_while(|nth| self.open_calls.contains_key(&part(id, *nth).0)).count();
        assert!(count > 1, "a call is answered once");
        for nth in 0..count {
            let one = answer.clone().and_then(|response| match &response.reply {
                Reply::Writes(results) if results.len() == count => {
                    let position = results[nth].clone()?;
                    Ok(CallResponse { reply: Reply::Write { position }, ..response })
                }
                other => panic!("a run of {count} was answered with {other:?}"),
            });
            self.answered(part(id, nth), &one);
        }
    }
}
