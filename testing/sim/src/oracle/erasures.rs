//! What an erasure must write, as `docs/guide/erasure.md` has it.

use meridian_model::{Date, Edit, Erase, Key, Transaction, Value, WriteIntent, WriteTarget};

pub(super) const LEDGER: &str = "_meridian/erased/";
const ERASED_AT: &str = "_meridian/erased_at";

/// The transaction that was `asked`, followed by a marker and a record for each erasure. All that it
/// takes from the one that was `logged` is the gateway's date.
pub(super) fn with_records(mut asked: Transaction, logged: &Transaction) -> Transaction {
    let logged_dates = logged.writes.iter().flat_map(|it| &it.edits).filter(|it| it.0 == ERASED_AT);
    let erasures = asked.writes.iter().filter_map(|it| Some((it.target.clone(), it.erase?)));
    let erasures = Vec::from_iter(erasures);
    assert_eq!(erasures.len(), logged_dates.clone().count(), "{logged:?} is not {asked:?}");
    for ((target, erase), (_, date)) in erasures.into_iter().zip(logged_dates) {
        let (WriteTarget::Key(entity), Edit::Set(Value::String(date))) = (target, date) else {
            panic!("{logged:?} has no date for an erasure");
        };
        let date: Date = if let Erase::Again(date) = erase { date } else { date.parse().unwrap() };
        let record = vec![
            ("_meridian/entity".into(), Edit::Set(entity.clone().into())),
            (ERASED_AT.into(), Edit::Set(date.to_string().into())),
        ];
        let marker = vec![("_meridian/erased".into(), Edit::Remove)];
        for (key, edits) in [(Key::from(format!("{LEDGER}{entity}")), record), (entity, marker)] {
            let target = WriteTarget::Key(key);
            asked.writes.push(WriteIntent {
                target,
                remove: false,
                edits,
                set_as_of: None,
                erase: None,
            });
        }
    }
    asked
}
