//! A transaction leaves one mark on each entity, so it may not ask for a lower one after a higher.

use meridian_model::api::Code;
use meridian_model::{AsOf, Edit, Transaction, WriteIntent};

use super::harness::*;

#[test]
fn a_transaction_whose_last_mark_would_lower_an_earlier_one_is_invalid() {
    let marked = |(key, name, mark): (&str, &str, u64)| WriteIntent {
        set_as_of: AsOf::number(mark).ok(),
        ..edit(key, [(name.into(), Edit::Remove)])
    };
    for (second, is_logged) in
        [(("a", "note", 100), false), (("a", "note", 200), true), (("b", "note", 100), true)]
    {
        let mut gateway = TestGateway::new(cluster(1, 1, 1));
        gateway.hear_hub(progress(7, 7), metadata(Some(1)));
        let writes = [("a", "status", 200), second].map(marked).into();
        gateway.call(transact(Transaction { writes, ..Transaction::default() }));
        assert_eq!(gateway.tick().proposals.len(), usize::from(is_logged));
        assert_eq!(
            gateway.ended(),
            Vec::from_iter((!is_logged).then_some((1, Some(Code::Invalid))))
        );
    }
}
